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
Until 9d861bf we named at the second link all the same, and offered three as a setting. That named a healthy chip in 6 of 150 jobs. Waiting costs time, and
a wrong name is the worst that we can do, so **it now always takes three links**, in the judge as well as in the workers.

The old setting was not enough to keep. Only the workers knew of it, it fell back to two links in a job of three hosts, and it counted hosts: a faulty chip that
had been moved to another host counted twice. Now the far ends must differ in both host and serial, and the last two must be relays, each chosen after the fault before.
Two chips cannot supply that. A job of three hosts cannot either, so its cases stay unresolved, with their suspects.

`bench/two_bad_links.py --jobs 150` (last in d50bc86) runs jobs of 8 chips in which some take turns to damage a message:

| rule | faulty chips | faults each | all convicted, and no other | a healthy chip convicted | one missed |
|---|---|---|---|---|---|
| two links (9d861bf) | 2 | 4 | 144 | **6** | 0 |
| **three links** | 2 | 4 | 144 | 0 | 6 |
| | 2 | 8 | 150 | 0 | 0 |
| | 3 | 4 | 82 | 0 | 68 |
| | 3 | 8 | 148 | 0 | 2 |
| three, and both ends of every link get a relay (6bb025d) | 2 | 4 | 134 | 0 | 16 |
| three, and both do until one fails with its relay (584dbe0) | 2 | 4 | 140 | 0 | 10 |

We expected more relays to waste fewer faults. They did not, so only a link's more often accused end gets one, as before.

**With two faulty chips, a verdict's step may be the other's.** An independent tester's drill once reported that a faulty chip had computed nothing wrong in the step that it was named for.
That happens if a chip has two faults of its own, and its relay then damages their link. The records are the same as after a third fault of its own, so no rule can tell. The chip is faulty all the same:
the three far ends differ, so with one other faulty chip at least two of the faults are its own. `test_a_faulty_relay_can_supply_the_third_link_only_of_a_faulty_chip` shows it. A drill still counts it against promise 1.

**Three faulty chips can still frame a fourth,** on three hosts, if the other two are drawn as its relays and strike its messages before any other's. No job of ours showed it by chance.
The judge's simulation, whose workers pick relays carelessly, did in 1 of 10,000 schedules. The draw alone has odds of about 2/n² among n chips: 1 in 15 with 8, and 1 in 8 million with 4,096. Any fixed number of links has such a case.
It stays open, and `test_three_bad_senders_never_frame_a_receiver` arranges it. That job leaves the same records as one whose rank 0 damages three messages on arrival, and promise 3 wants that chip named. A fourth link would only ask for a fourth faulty chip, and name real ones later.

**What it does to promise 3.** A regular fault of 1 step in 5,000 is named by step 15,000. One that comes at random strikes a Poisson number of times in 20,000 steps, 4 on average:

| faults needed | named within 20,000 steps | median, steps | 99% by step |
|---|---|---|---|
| 1, as for wrong arithmetic | 98.2% | 3,500 | 23,000 |
| 2 | 90.8% | 8,400 | 36,000 |
| **3** | **76.2%** | 13,400 | 53,000 |

The last two columns allow for links being forgotten, and are from 400,000 draws. For 99% within 20,000 steps, the rate must be 1 in 2,400. So promise 3 does not hold for
random faults in messages. Nothing is certified wrongly meanwhile: each such fault is caught in its own step, and the suspects are shown. [Probes](bugs/random-message-faults-miss-the-deadline.md) have since raised the 76% to 93%.

## Errors that cancel

The chips of a host go wrong alike in our injector. Two of them flipping the same bit of the same element, on the way to the same sum, cancel half
the time. The sum is right, so nothing looks at the messages. Seeing that would take two more passes in every step. We did not pay for it, and the injector
lets each chip draw its own messages.

## Results

These are from the rule of two links. With three, `scenarios/links.toml` named all nine chips at step 10,100, and no other, and the last row gave 128 of 128.

| run | result |
|---|---|
| `scenarios/links.toml`, seed 1 to step 20,100, and seeds 2 and 3 to step 5,200. Nine jobs each: `received`, and `sent` to 1 and 3 peers, under each policy. Faults every 5,000 steps from step 100, and the leader crashes every 30 s | All 27 chips were named at step 5,100, and no other. Under `continue` the resume point stayed at step 99 |
| `replayaudit supervise` on three such jobs | Each was named at step 5,100, its host left out, and the job finished |
| `bench/campaign.py --outputs sent received --injections 512` | 512 handled rightly |

## When one end is singled out, in 0.4.0

arrived as another, the *link* is accused, and both ends are suspects. Each end then gets a *relay*, a chip on another host through which its
messages pass, and a new one after each fault. Hosts take turns at that. Accused links outlast a restart, and are forgotten after 20,000 steps. While every host leaves two faults unexplained, as a faulty network does, they are kept for 100,000, but the older ones get no relays. One end becomes the *lone suspect* when all of these hold:

- The chip has three accused links, in either direction, to three different chips on three different hosts.
- The far ends of the last two were its relays, each chosen after the link before was accused.
- The chip is accused on more hosts than any of the three is.
- Its host and at most one other explain all remembered links, apart from those of named chips. Otherwise the network itself may be at fault, and all ends stay suspects.
- A network that errs on all links would give any host so many of the remembered faults less than once in 100: as their sender, as their receiver, or as either.

**Nobody is named.** What the three links share is that host's *network path*: its card, cable or switch port, or the chip. No replay can tell those apart.
The host is kept out until its repair. The job forgets that chip's links, so it takes as many new faults to single it out again.

Two links cannot tell one faulty end from two, as a relay may have a fault of its own. So this takes four hosts, and so many faults:

| hosts | all in sending, or all in receiving | in both |
|---|---|---|
| 4 or 5 | 5 | 9 or 7 |
| 6 to 14 | 4 | 6 to 4 |
| 15 or more | 3 | 4, or 3 from 29 hosts |
