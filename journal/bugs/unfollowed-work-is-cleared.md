# A look back cleared steps whose data came from work that nothing followed

**Problem.** [The follower](work-between-steps-is-cleared.md) took a storage that it had never seen for right. So a step was cleared though the chip had got its data wrong before the audit began, on another thread, or in a kernel that bypasses the dispatcher.

**Rule.** Every byte on the chip that a batch, a logged operator or Python reads must be accounted for, in one of four ways. Anything else counts as work that is not replayed.

| the storage | its account |
|---|---|
| A followed operator wrote it | It still has the fingerprint that it had then |
| It was there before the audit began | The replayer's own set-up has made one with that fingerprint |
| A gradient, an update or another rank made it | Their own records |
| It is an array's, a file's or another process's memory, or on a GPU's host | None: it is the job's input |

Contents decide, so no list of threads or kernels is needed: a foreign kernel's output is an `empty` tensor that has since changed.

| other options | outcome |
|---|---|
| Follow from the import on | Not built. A script may import the audit late, a model's first weights would all be followed, and a data set of over 1 MiB could never be cleared |
| Keep the doubt for every tensor from the set-up | Not built. Every example of ours would keep it |
| Keep the doubt for all that another thread has made | Tried. TorchTitan's loader counts its tokens on a thread, and on a CPU that is the chip, so none of its steps was cleared. On a CPU the threads that a script starts during the audit are now followed |

**Wrong guesses.** Each of these gave healthy steps a doubt, as it changes bytes without an operator that says so: a collective, FSDP2's `all_gather_copy_in`, `resize_` in `gather_object`, unpickling, and a generator's `get_state`.
So did a script that hashes copies of its weights, which it makes with the dispatcher turned off. A tensor that Python reads now passes if it has a weight's bits.
The rule also showed an older hole. Until the first step, a script's collectives passed for the audit's own, since the recorder of the set-up lay on their stack.

**Cost.** Each small operator between steps has its storages fingerprinted twice. A data set that lies on the chip is read once more in each step. The start walks Python's heap once. None of that was timed, and none has run on a GPU.
These now keep the doubt: data that the set-up draws without a seed or gets from another rank in bulk, a GPU batch that another thread uploads, and a batch of over 4 MiB that is filled piece by piece. So do steps that an earlier build has logged.

## What has no fix

Values that the chip has handed to the host before the audit began, as an array, a list or a file, are a data set like any other. The test's `tanh(...).numpy()` is still cleared.
We tried to count the host's memory as unaccounted for too. That test then passed, but the healthy steps of another, whose batches come from an array, kept the doubt for good. That is how real jobs get their data.
To hear of each `numpy()` from the import on would not do either: a script may prepare its data before that import, or in an earlier process, and no chip's name is on them. `verify` sees such an error if its script makes the data again.

**That fix brought an old bug back.** A followed thread's stack began in our wrapper, so a sample took it for one of the audit's own, and put back a batch that it had fetched. No test had both the log and such a thread. The stacks now leave that frame out; see `test_what_a_thread_has_yet_to_write_is_not_put_back`.
