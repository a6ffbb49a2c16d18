# Telling a link's ends apart

## The problem

An independent review damaged messages without our injector, at 8223030. We repeated both of its findings as tests (`test_links.py`):

| fault | what happened |
|---|---|
| One chip damages what it sends to 3 of 7 peers | The three receivers were named, and the sender was not |
| One bit is wrong on arrival, now and then | Nobody was ever named. Each case listed every chip |

We had [written the first down as a limit](who-can-be-blamed.md), thinking of the wire. But a chip's own way out to the network is part of
that wire, and our injector struck only buffers, so no drill could meet it. Following every message found a third case: one flipped bit in a
greeting turned `h2w1` into `h3w1`, and the healthy `h3w1` was named for the other's wrong gradient. Greetings now carry a checksum.

[The protocol](../docs/protocol.md#links) has the rule that we built.

## Getting a second link

A message that differs at its two ends says nothing about which end is faulty. A second one must.

| option | why not, or why |
|---|---|
| Wait for any second link | With eight chips, everyone talks to everyone. Two bad senders meet at one receiver by chance, and always if both damage their first peer |
| Send the message again | A one-off fault does not repeat. We do it all the same, as the verdict's two replays, but it shows only which fingerprint is right |
| Shuffle the ranks | In a team of eight, a chip has the same seven peers at any rank |
| **Give each end one relay, chosen after the accusation** | The faulty end then has one peer only, so its next fault must fall on a new link |

We chose a relay from the whole job and not from the suspect's team, because a team may be one host, or two chips. That takes new sockets in mid-run.
It also takes an exchange that can be routed, so the stand-in's `torch` exchange is now the same butterfly over point-to-point messages.

A relay is not free. On the benchmark's gradient of 134 MB, its exchange takes 440 to 470 ms of CPU in place of 145, and the job waits for it:
about 8% of a step of 3.7 s. So a link is forgotten after 20,000 steps.

## Where the first link is remembered

The judge could look it up in its ledger. But hearings arrive in any order, and the first may be lost with its spools or left out of a flood.
The workers must remember the links anyway, to choose relays. So they keep them in the run's folder, and each hearing carries all the links
that bear on it. The judge's rule is then a function of one hearing, and a new leader needs nothing.

## What a sound step pays

Senders and summing hops pay nothing: their buffers are still there when an inquest asks, and other checks show whether those have changed.
A receiver's copy of the total is different. Damage after arrival must name the chip at once, as it always did, and only a fingerprint on
arrival tells that from damage on the link. That is one pass over 7/8 of the gradient. Medians of 10 exchanges of 134 MB among 8 processes, on a very busy machine:

| fingerprint | hashing, ms | the whole exchange, ms of CPU |
|---|---|---|
| none | 0 | 130 |
| **of all that has arrived, megabytes at a time** | 13 | **147** |
| of pieces of 256 KiB, while they are in cache (ae4eaa8) | 6 | 163 |

We expected the pieces to win, as the hash runs at 52 GB/s in cache and 14 out of it. The 455 small reads cost more than they saved.
So this is 0.2 to 0.4% of the benchmark's step, which is not nothing. In return, a chip that damages its copy is now named even if its source is wrong too.

## Two faulty chips

Our first test of two bad senders named their healthy receiver: the second sender had been drawn as its relay. No rule that names on two links
can avoid this. A bad receiver with two healthy peers, and two bad senders with one healthy peer, leave the same records.
We narrow it: a chip must be accused on more hosts than either far end is, and chips with accused links are the last choice as relays.
`bench/two_bad_links.py --jobs 150` runs jobs of 8 chips in which two take turns to damage a message, four times each:

| `links_to_name` | both convicted, and no other | a healthy chip convicted | one of the two missed |
|---|---|---|---|
| **2**, the default | 144 | **6** | 0 |
| 3 | 142 | 0 | 8 |

The risk with 2 is the chance of drawing the other faulty chip as the relay, so it falls with the size of the job: among 4,096 chips it is under
1 in 4,000, and only while a second such fault is present and has never shown. With 3, every naming waits for one more fault. We kept 2 as the default.
A small job on doubtful hardware should set 3.

## Errors that cancel

The chips of a host go wrong alike in our injector. Two of them flipping the same bit of the same element, on the way to the same sum, cancel half
the time. The sum is right, so nothing looks at the messages. Seeing that would take two more passes in every step. We did not pay for it, and the injector
lets each chip draw its own messages.

## Results

| run | result |
|---|---|
| `scenarios/links.toml`, seed 1 to step 20,100, and seeds 2 and 3 to step 5,200. Nine jobs each: `received`, and `sent` to 1 and 3 peers, under each policy. Faults every 5,000 steps from step 100, and the leader crashes every 30 s | All 27 chips were named at step 5,100, and no other. Under `continue` the resume point stayed at step 99 |
| `replayaudit supervise` on three such jobs | Each was named at step 5,100, its host left out, and the job finished |
| `bench/campaign.py --outputs sent received --injections 512` | 512 handled rightly |
