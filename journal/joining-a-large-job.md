# What a large job costs one worker

Nobody here can run 131,072 real workers, so `bench/one_worker.py` (last in d50bc86) runs one, and plays the others as
its echoes. It measures the worker's own processor time and memory, and no network. These figures
are from one core of a busy Xeon.

| at 131,072 chips | before (7989748) | after (0ebc636) |
|---|---|---|
| Joining | 2.2 s, 274 MiB, 33 MB gathered | 0.16 s, 39 MiB, 18 MB gathered |
| A sound step of the tiny model | 1 ms, as at 24 chips | the same |
| A checkpoint | 5 ms at 4,096 chips; 41 ms once at 131,072 | 5 ms |
| An inquest, with its rescue | 30 ms | 0.1 s and 18 MiB |

We had put joining at 40 MB on paper. That was the JSON. Each greeting then became a dictionary, a
dataclass and a protobuf message, which took seven times as much: over 2 GiB on a host of eight chips.

Now a greeting is a few fields with NULs between them, and the roster keeps those bytes. A chip is
decoded when it is asked for, and settings and states are decoded once for each different value. The
table of serials moved to the first inquest, which is why that got dearer.

**Joining is still O(chips).** We considered, and did not build, a directory that workers would ask for
the few chips that they need. Every worker must choose the same witnesses, so an inquest would then
begin with all of them asking for the same 64 entries, from a rank that may be the one that has just
died. A sixth of a second, once for each start, does not pay for that. At ten million chips it would
be 12 s and 3 GiB, and then it would.

## What the benchmark could not see

Reading the code for loops over ranks found two more, on paths that the echoes do not take.

- **A damaged tally.** Damage on the way up reaches the root, which then fetched every worker's share,
  one connection after another. On paper, at 2 ms each, that is 260 s for 131,072, against a deadline of 300. Now
  it asks its eight children at once, and each of their boards asks its own, also for a worker that
  has gone on to the next step (043ed68).
- **A PyTorch step** collected the hosts of all its replicas to learn whether there were three, and
  searched their list for its own rank. It now stops at the third host, and bisects.

Left as it is: a PyTorch checkpoint has a file for each rank, and every rank gets the list of them all.
