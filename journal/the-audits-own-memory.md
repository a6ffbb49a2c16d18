# The audit's own memory is on the faulty chip too

An independent review flipped one bit of `keys.statistics` in a running worker. In 7 of 60 tries the run was never certified again.
The chip's checks all passed, since Freivalds' check holds for any key. But its checksum differed from its witnesses', and the judge read
"passed, yet another result" as a hole in the self-check, and halted the run. We had treated keys as constants, and the injector struck only
what a step writes.

## It was worse than reported

We wrote [a second injector](../docs/drills.md) first, before reading the checks again, and then tests for the neighbours of the bug.
All of this is at 8223030:

| damage | what happened |
|---|---|
| 3,060 flips in any array, in 286 jobs | Two runs halted. Three more had a wrong `clean`, each after a flip in a buffer of an activation's shape |
| The key for a batch's rows, zeroed | A forward product filled with 900 passed |
| The same flip in a key on two hosts of three | They agreed with each other, and **the healthy third was named** |
| A dropout mask, before its checksums were taken | Nothing compared it with another chip's |

## Options

| option | why not |
|---|---|
| Derive the keys again for each step | Leaves the rest of the step unguarded, and cannot cover the dataset's checksums: taken again from damaged data, they would approve it |
| Halt only if the chip's keys match its witnesses' | Mends the halt, but not the hidden error or the healthy chip named |
| Verify the keys, restore them, and say nothing | Cheapest for the job, but it hides a chip whose memory flips bits |
| Verify the keys, and fail every claim from then on | The chip's state fingerprints stay wrong, so under `repair` and `continue` the group would break, form and break again |
| **Verify after every use, restore, and fail the next claim** | Chosen. The chip is named, is no witness meanwhile, and every policy works |

Only the last was built; the others fell to the argument beside them. It is the rule that holds the trainer's buffers, applied to the
audit's: read it after its last use. A `Seal` hashes the arrays and their spare copies three times in a sound step. One worker, 4 micro-batches, CPU time:

| width, rows | bytes hashed each time | a step | the seal |
|---|---|---|---|
| 32, 16 | 43 kB | 2.5 ms | 0.06 ms |
| 512, 1,024 | 234 kB | 119 ms | 0.17 ms |
| 4,096, 1,024 | 1.2 MB | 5,901 ms | 0.66 ms, or 0.01% |

A step with damaged keys counts as spoiled, although its numbers are probably right. Witnesses could show that, but only by comparing
results that were taken with the damaged keys. Under `continue` this taints a sound run, which we accept.

## The halt

A seal cannot cover the pointer to a key, and another trainer may have no seal. So the judge no longer takes a differing `result` as proof
of a missed error. A real miss has a true checksum of a wrong gradient, so the other hosts find the total to be the sum of the claims. A damaged
key gives a false checksum, and they do not. The tally knew this already; the claim now carries it. The price: a real miss in a step whose exchange
is also wrong names the chip and spoils the step, but does not halt.

An operator can lift a halt. That is an entry in the run's own stream, fenced like any other, so each certificate is clearly before or after it.
Unlike a repair it needs no second stream, as it concerns one run.

After these changes, and the checks of buffers at rest, two runs of 20,000 flips broke no promise.

## Building the second injector

- **Finding arrays.** NumPy's allocator hook misses arrays over other buffers. Walking the garbage collector's graph needs code in the worker, runs only
  between bytecodes, and lets an array be freed before the write. Reading CPython's pools from outside, with the worker stopped, has neither problem.
  The whole harness spends about 12 ms on a flip.
- **Speed.** Workers are forked with their modules imported, so a job of four starts, trains ten steps and ends in 0.25 s of CPU. The rest is training:
  about seven steps and a checkpoint for each flip.
- **We guessed** that a quarter of the flips would change the state. Under `continue` it is about one in 25: most arrays, at most moments, are dead or are read-only tables.
- **It missed one table.** A flip in the roster's table of places left a chip without an auditor, which breaks a promise only together with a second fault in
  a job that has no self-check. We found that by listing the library's long-lived arrays.
