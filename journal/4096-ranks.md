# 4,096 ranks on separate machines

## The questions

[One machine](one-tree-for-all-ranks.md) had run 128 ranks, and has no shared storage to queue at. So we ran `bench/scale/ranks.py` three times:

1. Do 4,096 ranks start within 15 s, with under 40 sockets, and get a verdict within five steps and a second?
2. Are the first run's queues gone, and what is left of a start once the ranks do not wait for cores?
3. One save failed in the second run. Is every checkpoint written now, and if not, what do the ranks' logs say?

A forked rank takes 40 MB. The run's folder was on MooseFS. The benchmark hid the processors' models from the audit, and held PyTorch to AVX2. A thread on two ranks sampled their stacks.
The network went through tunnels: an unaudited step, which is six all-reduces of 4 kB, took 1.3 to 2.5 s. Each run had other machines, so small differences mean nothing. [The figures](../docs/results.md#many-ranks) are in the manual.

## What they found

The tree held from the first run on. The large walls were in the shared storage, which no run on one machine had shown. These are rank 0's seconds:

| wall | first run | change | later runs |
|---|---|---|---|
| Every rank wrote its own slot of `.metadata`, and took that file's lock in turn | 39 | One rank writes for 64 | 6.4 |
| Rank 0 truncated that file while others wrote | | It makes the file first | 3.0 |
| `resume` asked for 4,097 files' sizes, one after another | 10 | 64 at once | 1.2 |
| Each rank made four folders that were there, three times over | 5.5 | It looks first | under 0.5 each |
| All ranks raced to write the secret, and then the key and the label | 5.9 for the secret | Rank 0 goes first | 1.0 to 1.7 |
| Known sums went in the order of their groups' names. Those were hashes, so groups waited in chains | 28 for a restart's first step | They go by the mesh's dimension | 17 to 23 |
| Connections for single fetches stayed open | 39 sockets | They close with each step | 34 |

The gain from the sums' order is no larger than the machines' differences.

**A wrong guess:** we took the second run's machines for their cores, four times as many. They were 70% idle, and a restart fell only to 18 s. The network was the limit.

**A start still misses its 15 s.** In the second run, a new run took 13 s to reach checkpoint 0, and 14 s more to write it. Of a restart's 18 s, 4 were the meeting in the job's store; nothing else took much over a second.
The first step adds 15 to 26 s more. It is sampled, and tries each kind of sum six times, so it costs about ten unaudited steps here, where a step is all communication.
Next, one rank of each host could meet for the others, and the key, the secret and the manifest could come down the tree. Each rank now opens 21 to 32 files.

## The save that failed

In the second run the rescue checkpoint was tainted. The restart went back two steps, and ended on the right weights. We had let the machines go before we read the ranks' logs.
The stacks show that the save was not tried again, which means that some rank met an I/O error. The same code saved it on 128 ranks of one machine. Seven rounds of the same races for a folder and a file, on 193 machines, gave no error either.
The truncation is our best guess, since rank 0 had waited 3.8 s in it. It no longer races, and the third run wrote all four checkpoints. **That does not show the cause.**
One passing error on one of 4,096 ranks loses a save, since it is taken for a full disk. It should be tried again unless the disk is full.

## The roster stays whole

It now travels compressed. The median rank receives 62 kB in a start, where it received 322.

We designed look-ups on demand, and did not build them. A sample has each rank look up about 20 others, which differ each time. Passed up the tree, those would be tens of thousands of requests to rank 0 for each sample.
Fetched in blocks and kept, they would give every rank most of the roster after a few samples. One broadcast is cheaper than either, and works while ranks are dying.
So this is the one place where every rank takes in something from every other. On an object store, rank 0 also passes on all of `.metadata`.

## One rank in a group of 131,072

Nothing there grew with the group. Above 8,192 ranks a sum has a twin and coarse buckets in place of fine checksums, and each sum's bound took some twenty small launches.
Now a step's sums fold into one pile, whose bound is worked out once. Sums in bfloat16 gain the same. Those in float16 keep a bound each, since a pile could seem to overflow.

The time added to a layer's collectives was 38 to 60% above that in a group of 8. It is now 16, 8, 8 and 39% above at best, on a busy machine, and 12 to 17% in the median. A whole step's host time does not differ.

## Lost ranks

`make lost-ranks` kills, pauses and freezes rank 0, an inner rank and a leaf of a job of four, in each of eight phases. All 72 cases passed.
A frozen rank was given up 2 to 4 s after the job's own timeout, since a rank waits before it probes.

## The stand-in on 64 machines

Three groups of 64 ran 45 steps each, and gave 3.9, 4.2 and 2.9%. Any 13 of those steps in a row give from -0.8 to 7.6%. So the 5.6 to 7.8% of the runs that were cut short is about what 13 steps allow.
Each of those also held a sample, worth a point, which a real run has once in 199 steps.

The audit added 0.38 s to a step of 10.8 s. The slowest gradient grew by 0.16 s. The rank that waited least spent 0.18 s in the tally, and the average rank 0.41 s.
A worker's processor time grew by only 0.08 s. So half of the cost is the tally, which waits for the slowest rank, and will grow with the job. Only a tally that is read a step later would remove it.

The benchmark no longer started on separate machines: each made its own secret, and a checkpoint that cannot be read back is now written three times. It now takes shared storage.
