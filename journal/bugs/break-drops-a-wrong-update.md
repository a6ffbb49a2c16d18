# A loop that ended by `break` or `zip` dropped a wrong update

**How it showed.** The last update before a `break` was wrong. The job exited with 0 on those weights, and nobody was named or suspected. `for batch, step in zip(loader, steps)` did the same. Found by an independent review of PyTorch loops.

**Cause.** An update's tally waits for the next step, and a generator that is let go only closed the audit.

**Fix.** As the generator is freed, at `close`, or before Python exits, the ranks meet on the side channel and take that tally. Python drops a finalizer's error, so a trace function raises it at the script's next instruction, or the process exits with 1. If the script has changed its state since, replicas vote on what the update left. A rank that the others do not join raises the error for its own failed check; the service lists no case on one host's word. `finish` now works inside a turn, and writes a checkpoint that is due.

**Test.** `tests/torch/test_leaving_the_loop.py`.

**Cost.** A rank that leaves alone waits 5 s if an error is passing, and else `deadline_s`. Without `finish`, the last step gets no checkpoint, and a script that keeps the iterator can save its model before the error is raised.

## Rejected

- **A tally inside `optimizer.step()`.** Every step would wait for the device once more, and ranks that step in turn, or not all, would hang.
- **A checkpoint as the generator is freed.** It would hold whatever the script did after its loop, which no proof repeats.
- **Comparing the ranks however they left.** The first fix did, and an independent review showed that Ctrl-C in the middle of one rank's update made it the lone suspect. After an error, or with ranks at different places, only a failed check or a vote on completed updates now counts.
