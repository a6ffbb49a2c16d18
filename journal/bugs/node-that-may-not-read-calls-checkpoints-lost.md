# A node that may not read a checkpoint called it lost

**How it showed.** The nodes ran as their own user, and safetensors wrote its file with mode 0600. No checkpoint was offered or pinned, and the job could not restart.

**Cause.** Any failure to read counted as damage.

**Fix.** One function, `explain` in `internal/checkpoint`, now decides: only a missing or changed file in a folder that can be seen is lost. Otherwise the node cannot tell,
and goes by an agent, as one without the storage does. `resume` says when it could not check the files.

**Test.** `TestWhatCannotBeReadIsNotCalledLost`.

**Cost.** A checkpoint that gives every reader an I/O error is still offered. The job then stops with that error, and a person must delete it or name another.
