# A loop that swaps a signal's handler around its update crashed

**How it showed.** An independent review of the fixes ran a loop that holds SIGTERM back during `optimizer.step()`. It died of `RecursionError` in step 993. No release had it.

**Cause.** The audit stands in for each handler during an update. The script saved that stand-in, and put it back after the update had ended, so each step wrapped one more.

**Fix.** A stand-in whose time is over calls its handler directly, and is taken off before the next is made.

**Test.** `tests/torch/test_swapped_handlers.py`.

**Cost.** None.
