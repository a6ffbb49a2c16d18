# What a restart must check

An [independent review](independent-review-for-the-release.md) found four faults at the edge between a checkpoint and the job that loads it.
Two were a wrong `clean`. We had checked the files, and the tensors after loading, and assumed that this covered the rest.

| found | cause | now |
|---|---|---|
| One bit, misread at a restart, changed a rank's learning rate. Later checkpoints were `clean` | The file was hashed in one reading and loaded in another. Only the tensors were compared afterwards | The very bytes that are unpickled are held to their recorded fingerprint |
| A script's old code for resuming loaded tainted weights after the audit had resumed rightly | A peer accepts an outside tensor if its own job has the same bytes, and every rank had | With a peer, the training state may never come from outside. Any job that replaces most of its weights before its first step is refused |
| A framework's tainted checkpoint, resumed into a new folder, earned `screened` | Another run's checkpoint was "taken as given", though its manifest said `tainted` | The new run inherits the manifest's grade |
| With one name for all checkpoints, a bad one overwrote the only good one | We guarded deleting, and not overwriting | The good one is moved aside first, and certified at its new path |

## A framework's numbers

A framework loads its own checkpoint, so we cannot check the bytes that it reads. Refusing every setting that differs from the file would
stop a user who lowers the learning rate on purpose. But that user changes it on every rank, and a fault on one. So a restart is refused only
if some ranks have a number as it was saved, and others do not.

## Overwriting

| option | why not |
|---|---|
| Refuse a job that saves under one name | `last.ckpt` and a fixed DeepSpeed tag are common, and harmless while nothing goes wrong |
| Put the old one back if the new one is bad | In report-only mode the script must find what it wrote. A crash during the write would also leave nothing at a certified path |
| Move the old one aside, and report it there | Chosen. It costs the room for one more checkpoint, and no copying |

## Two misses that were the injector's

A campaign of 3,543 injections flagged two, each a flip "at rest" that raised no alarm. In both jobs every checkpoint was right, bit for bit. One flip hit a row
of a buffer whose other rows were still to be read. The other fell after its buffer's last read, since the moment had been drawn from the step before, and in a
mixture of experts no two steps are alike. The contract says "between the last write and the last read", so the injector now strikes only bytes that are
still to be read, and never lets the last read go by. We did not make the audit read dead memory.
