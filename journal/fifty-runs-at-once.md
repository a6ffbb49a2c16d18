# Fifty runs at once

**The problem.** Fifty runs of 328 hosts saved during an outage of 12 s. A minute later nearly all 16,400 reports still waited. Each agent backed off by its own job's size, which is at most a third of a second here.
An independent review found it, with 328 real agents on two cores that each shipped for all fifty runs, and three nodes on two more.

| step | waiting after 60 s | slowest verdict |
|---|---|---|
| Before | 16,373 | 12 s |
| Digests for lists. A crowded node turns routine calls away, and gives each a place in a line | 16,363 | 12 s |
| And reports back off exponentially, up to 24 s, when calls fail | 16,116 in one run, and 1 in another | 6 s; 4 s |
| And up to 30 s; a retry after a timeout asks one node and not three; a slow call lengthens the next pause | 0 in every run | 4 s, the least that the script can show |

Other work loaded the machine throughout. The changes within a row were not measured apart.

**The wrong guess** was that the nodes were the bottleneck, and that their word would be enough. With it they used 1.2 of their 2 cores, and nothing drained. The agents' calls timed out before any answer, each timeout closed three connections,
and opening them again kept the senders' cores full. A service that does not answer cannot set a back-off. So most of the gain here is the agents'. With the new nodes and the old agents, 6,620 reports waited after a minute, in one run; the nodes' cheaper lists count in that too.
The line is for senders on separate machines, where the nodes would be the bottleneck. By itself it has been shown only by a simulated clock: 5,500 reports at one node take under two calls each, and under 10 s.

## It came back

On a busier machine the same trial left 16,395 and 16,264 reports waiting. Each agent had fifty calls under way, and too little CPU to read any answer in time.

| step | result |
|---|---|
| A host makes two routine calls at once, and its own waits end after 20 s in place of 30 | Drained in 22 s on that machine, and in 21 s on an idle one. The two were not measured apart |
| 16,400 separate agents and three nodes, all on eight cores | No drain in two minutes, with the leader changing. Those runs are void: the senders were starved, and [some ignored every back-off](forty-days-of-restarts.md#wrong-guesses) |
| And a large job's routine calls ask a second node after 2 s in place of 0.8, and calls for feedback back off up to 50 s | Not tried on eight cores. On 22 they drained in 7.6 to 10.5 s |

Our first runs of the separate agents spent half their time in the kernel. We took that for the search for a free port, and gave each host a loopback address of its own.

## The line

| option | result |
|---|---|
| A fixed rate of calls | It would turn calls away from a node that keeps up |
| A limit on unanswered calls alone | It says nothing of when to come back |
| **A rate, only while over 128 calls are unanswered or anyone is in line** | Chosen. Each run also has 4 calls a second of its own, so its heartbeats and the three reports of a certificate pass |

At first only claims, case files, dissents and failed samples counted as accusations. An independent review saw that a report of a taint or a damaged file disputes checkpoints too.

## Digests

A field for a digest in the record would let an older node read "no chips". So the agent cuts the shared bytes out, and keeps the checksum of the whole record. The node that takes the call puts them back, and the judge never sees a record without its list.
An older node finds the checksum wrong, and the agent then sends it whole. For one checkpoint of 16,384 hosts, agents sent 94 MiB, where the lists alone are 258 MiB. The rest is the report's list of files. A follower still forwards whole records.

The drills' network rebuilt each request from a few fields, and so lost the digests and the checksums. That showed as soon as synthetic hosts sent lists.
