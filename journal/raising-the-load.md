# Raising the load until something breaks

**The problem.** Five nodes should carry 131,072 chips at a step a second, and 10,000 reads a second.
Nothing had been run with more than a few hundred agents. All hosts here are synthetic, so the figures
show capacity and nothing about detection. "Locally" means a 32-core machine that other work kept at a
load of 20 to 1,000: trust its CPU figures more than its times. Each figure is from one run.

## The generator

It runs the agent's own shipper over a spool in memory, and not a loop that sends reports. That mattered
at once: the first failure was in how agents behave together, which a simpler generator would have missed.
A process may open only so many files, so each takes 2,048 hosts.

## 1. Every host reports in the same instant

The first ceiling (85a65d7, whose agent and service behave as `baseline` does) never got past step 8. Of
60,000 reads, 98% failed, and the generator fell behind. It also collapsed without readers, and again on
a quiet virtual machine. Checkpoint 0 was certified early, so the judge was not the problem. But 16,384
agents each sent 6 KiB at once, and each asked another node as well after 0.8 s without an answer. Each
node opened a connection to the leader for every request that it passed on. After a timeout everyone
began again within half a second.

The service needs three of those reports. Two options:

- Followers could answer reports that are already settled from memory. That would halve the work, but
  not the burst. We did not build it.
- **Agents take turns** (9d5401a). A report says how many hosts the job has, so an agent waits a random
  time of up to 1 ms for each, at most 16 s. The first three of 16,384 still come within milliseconds.
  Polls for feedback slow down likewise. No message changed, and claims and hearings never wait.

The same load then ran through, with the generator at most 0.07 s late. On one virtual machine of 8 cores
(`scenarios/capacity.toml`):

| | chips | nodes' CPU in 79 s | calls | largest node | chips for each core |
|---|---|---|---|---|---|
| before | 32,768 | 45.1 s | 74,472 | 327 MiB | 57,000 |
| before | 131,072 | void | | | |
| now | 32,768 | 28.1 s | 25,655 | 105 MiB | 92,000 |
| now | 131,072 | 42.6 s | 46,184 | 206 MiB | 243,000 |

Three alternating rounds on a slower machine later gave 37,000 and 159,000 (`docs/scale.md` at 9d861bf).

Turns rely on agents behaving. So each node also passes on only 32 requests of a run at a time, and
closes idle connections beyond 8,192 (3751225). We added both by reasoning, and have no figure without them.

## 2. Reads hardly share their barrier, and we left it so

10,000 reads a second cost the nodes 125 s of CPU in 16 s. The profile was raft's messages and the
scheduler: a round trip to a majority is so quick that almost every read had its own. We made each node
start a round at most every 3 ms (3751225).

| least gap between rounds | five virtual machines: CPU | median | slowest 1% |
|---|---|---|---|
| none | 39.9 s | 4.3 ms | 8.0 ms |
| 1 ms | 40.7 s | 5.1 ms | 11.0 ms |
| 3 ms | 32.5 s | 5.3 ms | 9.6 ms |

Locally it seemed to halve the CPU, and raised the median from 1.3 ms to about 4. That looked like a
bargain against a limit of 50 ms, and it was **a wrong guess**. In the whole ceiling the slowest 1% took
1.1 s locally and 0.74 s on separate machines. Each of the drill's readers has one read in flight and
another due every 10 ms. An election leaves it over a second behind, and it catches up only by what an
answer takes less than 10 ms. So a few milliseconds decide whether an election spoils half a percent of
the reads or several. CPU is no target and time is, so we removed the pacing (b4752c7).

Locally the slowest 1% then took 63 ms, at a load of 20 to 40 or more, with the nodes using 6 cores and not 4.4.
That still misses the limit. We had no time to repeat the whole ceiling on separate machines, and expect a
miss there: in two shorter runs without pacing, each with an election, it was 0.7 s and 1.2 s. A quicker
election, or answers that wait less long for one, [came next](reads-through-an-election.md).

## 3. Old checkpoints

Reading the code for the 40-day run, we found that a page of `Checkpoints` copied all 4,096, that
`Status` sorted every host (4% of the nodes' profile), and that each checkpoint kept 65 decoded files and
a monitor for good. Now the list stays encoded, and monitors are let go (2994e7b). With 2,880 checkpoints
the largest node went from 184 to 152 MiB, and a page from 4.4 to 2.7 ms.

That left memory bounded but not flat: over the 40 days a node grew from 70 to 170 MiB. A heap profile near the
end showed 17 MiB in the judge's list of checkpoints, 12 of it lists of files, and 11 MiB of raft entries. The
collector doubles all that, and `/proc` showed another 17 MiB of etcd's mapped file. etcd's index, which we
had suspected, was too small to show.

- Only the newest 16 checkpoints of a grade keep their files (3fc10b0). An older one's are read from the ledger, and
  only if its folder still exists. To forget them would have been simpler, but a job that has lost its recent checkpoints
  must be able to fall back to a milestone. Neighbours share their list of ancestors.
- Each survey of files copied the whole list, several times a second. Now it stops when it has enough.
- raft keeps 1,000 entries for a follower that is behind, not 5,000.

Over 80 days a node's own memory then went 54, 62, 72, 72, 75, 76, 75, 77 MiB. But its mapped pages went from 41 to 73, in step
with the ledger. They are cache, which the kernel can take back, so we hesitated. But they count as resident for
every monitor and for the out-of-memory killer, and the scrub touches them all, so a node would look as large as its
ledger. Now it unmaps them as the ledger grows and after each scrub (d5dd4a7). That frees nothing by itself: the pages stay cached.
`docs/scale.md` at 9d861bf has the result.

What still grows is small: each verdict, a line for each checkpoint that was found deleted, etcd's index, and every
run that ever was, at up to about 4 MiB (our estimate).

## 4. A million chips

`scenarios/million.toml` has 131,072 hosts in four runs, each generated on its own machine. Nothing
broke but the reads, as above. All 100 chips were named, the slowest in 2.75 s during the election, and the
largest node took 458 MiB. Every node sat at its limit of connections. The leader used 2.1 of its 8 cores, and
the others 0.8 to 1.5. Later we tried one run of that size (`million-in-one`), and 131,200 chips in 50 runs (`fifty-runs`), each on a quiet machine of 32
cores. All chips were named within 2.9 s and no node passed 554 MiB. Small runs take shorter turns, so 50 of them made 488,000 calls in
about two minutes, where one run of eight times the size made 964,000 in three. Locally, on 16 cores at a load of over 40, the
million stalled at its first alarm and we stopped it.

The 50 runs did break the reads: the slowest 1% took 696 ms. We put that down to the election, wrongly: the slow seconds were
those in which the runs reported. Each spread its 328 reports over a third of a second, and all 50 chose the same third. Now each host
beyond a job's first 32 adds 10 ms to the spread, not 1 (b454df0). The slowest 1% then took 26 ms, the slowest verdict 2.11 s and not 2.85,
and the largest node 382 MiB and not 604. The million in one run is at the cap of 16 s either way, and its reads still miss, at 333 ms.

## 5. A storm

In `scenarios/storm.toml` 16,384 hosts lose power and return, send everything again, and then 4,096 chips
raise an alarm in one step, while 600 readers never drain. Another run's 55 verdicts took 0.41 s at the
median and 0.45 s at worst, of which 0.4 s is its step and replay. The largest node took 827 MiB.

The storm's own run did worse: only 994 chips were named. We suspected the judge's limit of 1,024 kept cases, and
**that was a wrong guess**. The history showed that exactly 994 had been replayed, and the judge had named them all.

- An inquest heard only 1,024 cases, and the real library had room for the replays of fewer still. A meeting now holds about
  5,000 alarms, and their replays get eight times that room. Disputed samples shared that meeting at first, so in a sampled step
  they crowded alarms out. The test showed it only when its random key put the sample on the faulty step; they now meet apart.
- The other 30 found no witness. Candidates were 64 neighbouring hosts, and the 512 faulty ones were neighbours too,
  as a rack is. The library would have called accused chips, which the judge bars once they are named. Candidates now come from all over the job.

A test of the judge alone did then find a way to lose verdicts. With more hearings than its inbox holds, and one host's copies
arriving after another's, it dropped the oldest each time, so no two copies ever met: 0 of 12,288 were named in 12 rounds. We
considered refusing new cases instead, but copies whose peers are lost could then fill the inbox for good. It now drops every eighth
case whose step is spoiled already, and their agents send them again. Verdicts also share appends, unless one bars a
witness of another (all in d5badcd).

## 6. The storm on a starved machine

When we repeated the old storm locally, at a load near 50, it collapsed: 651,000 calls sent 21 GiB, a node took 1.9 GiB, the leader
changed again and again, and only 248 chips were named. The 40 days did likewise, with 4.2 GiB. So the bounds held on paper only.
A request was decoded before it was counted, and decoded reports were 70% of the heap. Every agent sent its whole backlog every half second,
and to all five nodes, since a slow node looks like a dead one. Each witness's claim took a large report along before its turn.

- A run's queue is 32 MiB, not 128, and is checked before decoding. Equal reports are decoded once and shared.
- A request that has waited 0.5 s for its lane is turned away, before its client would ask a second node. Then the client asks
  nobody else, and the agent waits longer each time, in proportion to its job.
- After a failure a call is 32 KiB, and doubles. Claims go first, and alone.
- The list of named chips is sent only when it has changed.

We made these changes together, and have no figure for each. On a quiet machine the storm, now with four times the cases, took 150,000
calls, 1.4 GiB and 517 MiB, and all 4,096 were named in 8.9 s. Two of those are the step and replay, and the generator ran up to 1.6 s late.
**We have no like-for-like run on a starved machine**: in three tries, old code and new, the generator fell behind. In the one that reached
the alarms, at a load over 100, no node passed 451 MiB and the other run's verdicts took up to 1.3 s. The 40 days, at such a load, now took 126 MiB.

## 7. More alarms than a meeting holds

Past about 5,000 alarms in one step the rest went unheard, since a meeting is capped at 1 MiB on every worker.

| option | outcome |
|---|---|
| A larger cap | Not built. Every worker would hold every claim, and there would still be a cap |
| Meet again for whatever was left out | Not built. A chip's alarm and a sample of the same work could land in different hearings, and a full subtree may never fit beside its parent's own claim |
| If a meeting overflows, halve the range of ranks, and hear each half | **Kept** (503a500). All claims about one piece of work stay together, and an inquest that fits pays nothing |

Sittings need two more things. A chip whose case comes later must not be a witness or write the rescue checkpoint
before, so the first overflow is followed by a roll call of one bit a rank. And the side channel kept every meeting of a step, so
it now drops each one when the next has ended. What still grows with the storm is a line for each convicted chip, and the ruling on each whole gradient, which a repair needs.
Samples no longer have a meeting of their own, as they cannot crowd an alarm out.

That was not enough when 12 of 16 hosts were wrong in a step that was also sampled. An independent review found a culprit left unnamed in about half the runs
of one such job. Every healthy chip was in a dispute too, as an auditor, so none was preferred. Workers closed a case on witnesses that had replayed rightly but erred
in their own work, and the judge had named those by then. Now a chip that failed its checks or was outvoted is called last, and a case that would not stand without such
chips gets another round, of other chips only. The rules of naming are unchanged. A case can still be lost if a witness is first found out in a later sitting.

The service needed no change to name 12,288 (`docs/scale.md` at 9d861bf). We did not make it faster.

## What would break at ten million, on paper

That is 1,250,000 hosts.

- **The leader.** Every call goes through it. With the turns capped at 16 s and the polls at 50 s, that
  is 78,000 reports (340 MiB) a second after a checkpoint, and 25,000 polls a second always. Only a few
  hundred hosts should report a checkpoint at all, and the rest only if it stays uncertified. Followers
  should hand out feedback themselves.
- **Connections.** Past 41,000 hosts most calls open a new one, with a handshake under TLS.
- **Feedback** lists up to 4,096 named chips, and every host fetches the whole list whenever one more is named.
  It should get only what is new.
- **A storm.** Every worker rules on every case. Cases should be
  heard by their witnesses and relays alone.
- **The judge** remembers the progress of 131,072 hosts a run, and a hearing has room for 512 claims.
- **Joining.** A step and an inquest use a tree, but when a job starts every worker gets every other's
  greeting and keeps the whole roster: [some 300 bytes of memory a chip](joining-a-large-job.md), so 3 GB on each
  worker. It would be the first thing to fail.
