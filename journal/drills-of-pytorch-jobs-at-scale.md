# Drills that send what PyTorch jobs do

**Problem.** The synthetic hosts posed as exact jobs: no lists of chips, 65 files a checkpoint, and no past. So they never reached the code that had been slow.
With `workload = "llama"` they now send their parts of the launch, have a file for each rank, and can have thousands of `restarts` behind them.

**The question for another machine.** Do five nodes keep their limits under a PyTorch job of 1,048,576 chips, after 3,000 restarts of 131,072, and while storage hangs?
Our 32 cores are shared, at a load of 60 to 110. There, a sixteenth of the million already has its slowest 1% of reads at 80 to 130 ms, and so has a drill with next to no load.
One idle machine of 32 cores is the least that can answer it. It did, in 18 minutes: see [the results](../docs/results.md#the-service-at-scale).

## What the real load found

Each figure is from one run. The first two are from profiles of all five nodes at a sixteenth of the size.

| what | mend | gain by itself |
|---|---|---|
| Each node looked at every rank's file for a tenth of the time, with two calls a file | A pass is good for 5 ms a file, unless the folder's stamp changes | 73 s of processor time to 3 |
| Every host's 1,024 chips were looked up three times with every checkpoint, under the run's lock | A part is recognised by its bytes. A fast hash would let a member forge a collision, and so hide a chip | Judging went from 12.8 s to 3.7 |
| For each append, the leader worked out all 256 waiting parts, and kept 16. Reads were slow for the launch's first ten seconds | It stops at 64 KiB, and asks only whether a part has one new chip | The slowest 1% of `machine` reads went from 88 ms to 31 and 36. The generator's start was mended with it |
| 131,072 reports of 16 KiB came within 16 s. At 2 ms each, for host and nodes together, that is 16 cores | They are spread over 50 s, in which each host calls anyway | By estimate; we never ran the million without it |

**The costs.** A rank's file that is cut short in place is noticed by a node only at its next pass: after 20 s at 4,096 ranks, and 11 minutes at 131,072. `resume` and the ranks still look for themselves.
At a million chips the ledger has all parts of a launch after 1.5 to 3 s by estimate, and not 1.

## The generator

- One machine takes 20 s to link a million files. So folders of them are made before the clock starts, and retention gives them back.
- Sending the launch to each of 64 processes took 13 s. They now map one file.
- Storage hangs for real: the drill mounts a FUSE file system that never answers. Injecting delays with `strace` would have needed that tool, and a list of every call that we make.

## Not done

- The leader's death still spoils half a second of reads, and so does the hosts' first connection. Each is about 0.25% of a drill of three minutes.
- At a restart the leader looks once through all inherited chips, under the run's lock: 26 ms at 131,072 chips, so about 0.2 s at a million. No drill restarts the million.
- Nodes, hosts and readers shared one machine, so no network lay between them, and there was no TLS.
- `NewestClean` lists the steps to replay for up to 64 chips, each with its whole ancestry.
- `supervise` asks about its hosts one at a time. At 2 ms each, that would be half a minute for 16,384.
