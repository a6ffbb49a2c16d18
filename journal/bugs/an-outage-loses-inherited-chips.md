# An outage at a run's first start lost the chips that it inherits

**How it showed.** An independent tester of runs that begin from others found it. A run began from another service's unproved checkpoint while its own service was down, and its hosts were then replaced.
Later that service named a chip that had done the inherited steps, and `resume` still gave the corrupt checkpoint.

**Cause.** Only the first start listed those chips. [Restarts told of the origin again](an-outage-cuts-a-run-off-from-its-origin.md), but not of them.

**Fix.** The folder notes which start inherited chips, and when it began. A restart that descends from it lists it again, as its `earlier` launch, which is nothing new to a service that heard of it.
The chips do not count as the restart's own: that would doubt steps that they never did, even after a proof. A restart from a job on one host tells of that job instead, and leaves this to the next.

**Test.** `test_a_restart_tells_again_of_the_chips_that_its_run_inherited` in `tests/torch/test_named_chips.py`.

**Cost.** Such a run's reports list up to twice as many chips.
