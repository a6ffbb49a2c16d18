# A signal handler's write got a healthy chip named

**How it showed.** A reading of the fix for other threads' writes found it. A handler that wrote a weight in the middle of one rank's update got that rank's chip named.

**Cause.** Python may run a handler inside an operator's call, where no dispatch mode sees its writes. Only threads counted as other writers.

**Fix.** During an update each handler is wrapped, and still runs at once. If one ran, a one-off error in that update makes only a lone suspect. To excuse every script that has a handler would name nobody under Lightning, which always has one.

**Test.** `tests/torch/test_writes_in_an_open_update.py`. It also shows that a handler which did not run excuses no chip.

**Cost.** Each update lists the handlers, and sets each twice. As in a sample, that displaces one that native code has put over a Python handler of the same signal.
