# A framework's script that just exited left its last update unchecked

**How it showed.** An independent review ran a loop on Accelerate that never calls `end_training`, as most of its examples do not. With a wrong last update it exited with 0, and its exported model had no mark. DeepSpeed and Megatron scripts could end in the same way.

**Cause.** An update is verified by the next tally. Only `Audit` took one at exit.

**Fix.** Every audit does. A first try still passed the wrong update: `save_pretrained` had touched the weights, so the vote used the ballot's fingerprints, and under the launcher there is no ballot.
Where the loop is the script's, each step now notes the fingerprints that its update's checks have already taken. `Audit` falls back on its own in the same way.

The same review found that a healthy restart in mid-epoch was withdrawn by its proof. Accelerate loads the random state, and the loader's new iterator then draws a seed that an unbroken job does not. A save now notes that it was in mid-epoch, and the restart undoes that draw.

**Tests.** `tests/frameworks/test_accelerate_as_written.py`.
