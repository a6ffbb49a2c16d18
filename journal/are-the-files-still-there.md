# Are the files still there?

**The problem.** A certificate is for good, but its files can be torn, altered or deleted, and such a
checkpoint must never be recommended as usable. The question is asked thousands of times a second, of
nodes that may not be able to see the files at all.

## On each answer

For 256 MiB in the page cache (`go test ./internal/checkpoint -run '^$' -bench Check`, on a busy machine):

| | an answer | misses |
|---|---|---|
| Read and hash every time | 45 ms | nothing |
| **Compare size, inode and change time; hash on a change, and now and then** | **0.06 ms** | rot beneath the file system, until the next reading |

We use the second in the service and the first in `replayaudit resume`, which runs once and matters most.
(Later, neither for [a large checkpoint](checkpoints-at-any-size.md), whose ranks hash it.)
It is the change time and not the modification time, because a writer can put the latter back. A file
that changed within 20 ms of being hashed is hashed again, since the clock behind those times is coarse.

Our first test of this could not fail. With the modification time swapped in, it still passed: it waited
until the damage was seen, and the periodic reading saw it 2 s later. It now requires the next answer to know.

## Who looks

- **Only the nodes.** Simplest, but a service on its own machines often has no mount of the training
  file system.
- **Every agent.** 16,384 hosts would each read every checkpoint.
- **A node if it can, otherwise one agent, which the judging node picks.** We built this one, and ruled
  out the others on paper. Findings go to a stream of their own in the ledger, so that a node that cannot
  see the files gives the same answer as one that can. Only changes are written: about one entry for each
  checkpoint that retention deletes.

A missing checkpoint and a missing mount look alike. A node takes itself to see the files if the folder
above the checkpoint exists, or ever did while it ran. That is wrong where the same path is another folder
on its machine. It then calls good checkpoints lost, which is the safe side, and `--no-file-checks` is the cure.

## What we got wrong

The first version (4812534) gave one answer 500 ms for all its checks. Reading it again, we saw that one
large checkpoint would use that up, after which every older one would count as unfinished and start being
hashed too, all at once. Now each checkpoint has its own wait, and a search ends at the third that is
unfinished (f281e4d).

`status` first showed the resume point alone. After a drill that spoilt the three newest checkpoints, it
showed step 150 of 300 and no trouble. It now lists what was lost.

## No answer waits for storage

Each kind of look had its own time limit, from 0.3 to 3 s, and every answer paid them again on slow storage. A look that ran out counted as a folder that
the node cannot see. So `status` offered a checkpoint without a word, though it had not read the notes that could take it back.

| option | result |
|---|---|
| Sweep every run all the time, answer only from the last sweep, and give commands a call that waits for a new one | c442906a has it. Any other caller is offered files that were deleted up to 5 s before, as if all were well. An idle fleet needs dormant runs, and waking. Not ported |
| A header by which a command asks the node to wait | Not built: commands ask again after a stale answer anyway |
| **One kind of look. It is begun for the answer while storage is quick, and swept once three in a row took over 50 ms** | Chosen. On a local disk answers are as fresh as before, and an idle node reads nothing. Storage that hangs costs 0.3 s once for each thing looked at |

One slow look does not count, since on a busy machine it lacked a core, and a test that then deletes a file must see that at once.
A caller that reads the files itself is told `stale` only for the first 3 s, or one node's dead mount would stop every restart.

Heirs' marks are shared by all answers. An answer that took an old look could have replaced the marks of one that waited for a new look. So the looks come first, and the round's number after them.

The tests use a simulated clock and a storage that blocks. No real slow file system was measured.

## Left open

Every node that can see a checkpoint and is asked about it reads it. At terabytes that is too much, and
operators must turn it off. One agent reading it all is then also slow; each host should check the files
that it read back.
