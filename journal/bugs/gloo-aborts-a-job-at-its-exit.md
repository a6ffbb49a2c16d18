# Gloo aborts a job that has ended well

**How it showed.** A rank died with "terminate called without an active exception" after its last step. `supervise` then started the job again, and two steps were done twice. It struck 3 of 59 supervised runs on a busy machine.

**Found by** the work towards 0.4.0, in c442906a. By reading, 25607662 has it too.

**Cause.** A native backtrace shows Gloo's `runLoop` in `TensorImpl::decref_pyobject`. That thread frees the script's last collective after its caller has gone on, and asks for the interpreter to do so.
If Python is shutting down by then, it ends the thread, and the unwinding meets a destructor. Destroying a group joins its threads, but a model that is still referenced keeps the group alive.

**Wrong guesses.** That it was one of our own daemon threads. And that it would be easy to provoke: nine short jobs, and 30 one-rank processes with Gloo's threads at the lowest priority, all ended well.

**Fix.** At exit the library waits until it has seen Gloo's threads asleep four times running, for at most 5 s. The launcher's fixed pause of 0.2 s, which a loop of one's own never had, is gone.

**Test.** `tests/torch/test_exiting.py`, with a busy thread of that name. The abort itself cannot be staged.

**Cost.** About 10 ms at each exit.
