# What starved cores showed

A ledger test had failed once and we had lost its name. Two others depended on the machine's speed, and `make chaos` missed its
20 s on a busy machine. So we starved them on purpose, and kept every log.

## The ledger's tests

All runs had the race detector. With 32 tests at once on 4 cores, three runs passed. With 64 on 2 cores nearly every test timed out, which
taught us nothing: the test's own process carries the nodes' traffic, and its deadline of 30 s fired after 90. With 20 on 2 cores, all of the first three runs failed.

| failure | cause | what we did |
|---|---|---|
| `TestALoneNodeGrowsAndASeatMoves`, 1 run in 3 | **The system.** `ledger add` and `ledger remove` failed if the leader changed meanwhile, and the operator could not tell whether the change had been made | The node tries again for 10 s, and recognises a change that it has recorded already (306c97f). A new test pauses the leader first, and failed before that |
| `TestFailingDiskCostsOnlyItsNode`, 2 in 3 | The test. It gave 17 appends of 1 MiB one deadline of 30 s, and so measured throughput. It needs 6 to 9 s of CPU under the race detector | Each append must be acknowledged in 30 s, and the node must exit once its file cannot hold them all (b9b9fc2) |
| `TestStockEtcdLosesAnAcknowledgedWrite`, 2 in the next 6 | The test. It hung up on each write after 1 s. The commit index rose with every try, so they were succeeding | It waits for etcd's answer, within the same 30 s (80c6f22) |
| The whole process then exited without a word, once before it had printed `FAIL` | That test left its etcd running. Its folder was deleted, and 30 s later etcd called that fatal, to a logger that discarded it | Each etcd is closed, and fatal errors are printed |

The first or the last may be the failure whose name was lost. We cannot tell.

The failing disk's test had another gap: it looked for "file too large" in the whole log, where its first half had already put it.

**The dead leader's test** required one failover in ten to take under 0.6 s. It failed only in the run where all did, but it did time the machine.
Now it only requires the failover, with raft's timer out of reach. A second test runs the lifeline and the heirs' turns on a virtual clock, where all four heirs must
have stood within 0.3 s. That cannot see a wait that is added after the election, so `BenchmarkFailover` keeps the 0.6 s, for the median, and `make ledger-faults` runs it (d876b23).
An independent review showed that this had weakened `make test`: the second test joined the lifeline to the turns by itself, so a wait of 0.7 s between them passed.
It now runs `follow`, as a member does, over a fake transport, and that wait is `mutants/ledger-election-called-late.patch`.

## The heal

We had put the [earlier misses](hunting-hangs.md#the-18-s-heal), of up to 28 s, down to jobs that restarted several times in a row. We now found two more causes.

### A real hang

With three drills on 4 cores, at 88fc390, one of 18 took 32.6 s (seed 11, on 5 nodes). The service was well, and the job stood still. A host had lost power
after the stand-in's coordinator gave out the addresses and before it called its neighbours. They waited 30 s for that call. A busy machine
widens this window. It may have been behind some of the earlier misses, whose logs are gone.

Each rank now keeps its line to the coordinator until it has its links, and if one hangs up sooner the coordinator hangs up on all (6453915).
The new test fails without that. A machine that falls silent in that window, and closes nothing, still costs 30 s.
[The whole campaign](chaos.md#a-third-campaign) then passed. Timing is real, so it is the test that shows the fix, and not the seed.

### A starved drill

Before that we had starved it harder: four drills on 2 cores, where each needs more than one.
All four that ended failed, with 135 to 205 s from a heal to a clean checkpoint. The nodes elected leader after leader and kept none.

That looked like a fault of the ledger. **It was the drill.** Its one process holds the readers and the proxies between the nodes. When it falls behind, reads time out,
each asks all nodes on new connections, and it falls further behind. `GODEBUG=schedtrace` showed 650 to 2,700 goroutines waiting to run, and its own timers
fired up to 7 s late. The nodes' heartbeats waited in that queue, and raft gives up on a leader after 0.8 to 1.6 s.

We did not change the readers, the limits or raft's timer. Proxies in a process of their own would probably help, and are not built. The summary now says
how late the drill ran (2b12507), so that the next such miss explains itself. It remains true that **this ledger keeps no leader over links that take seconds**.

## TorchTitan with tensor parallelism

Its jobs take about 90 s of their 180 s under `make test`, and 31 s beside lighter work. We looked for a hang or a spin, and found neither.

Each of the four ranks needs 17 to 22 s of processor time and 3,831 collectives, against 8 s and 2,121 without the audit. A third of the wall time is spent waiting in those, and a tenth in Dynamo. No other function has more than 4% by itself.

| on 4 cores, beside six busy loops | seconds |
|---|---|
| At their priority | 87, 73, 73 |
| With `SCHED_BATCH`, which halves the time of gloo's polling thread | 86, 76, 76 |
| With the loops at `nice 19` | 54, 42, 43 |

Python's collector takes 0.2 s. So the cause is the job's share of the cores: four busy ranks get a seat for three, at the lowest priority.
