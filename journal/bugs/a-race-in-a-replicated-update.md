# A race in a replicated update made a healthy host the lone suspect

**How it showed.** In a job that is not deterministic, the script's own optimizer used `index_add`. One replica added in another order, its state differed, and its host was the lone suspect.

**Cause.** The vote on the state took every update to repeat. Calls that may not are run only once, and nothing was kept of them.

| option | outcome |
|---|---|
| Try the call many times on other chips | Not built. A rare race gives one result in all tries, and the inputs are gone |
| Suspect nobody once an update has any such call | Not built. It excuses every fault in the rest of that update |
| **Fingerprint each such call's inputs and outputs, and compare those after a failed vote** | Chosen |

**Fix.** Replicas are excused only if, on each of them, the first of those calls to differ had the others' inputs, and nothing else has failed. The job is then refused, with the call's name and the way on. The step is not applied.
For `index_add` and `scatter_add` the difference must also be within the worst rounding of two orders, so a large error there still makes its suspect.

**Test.** `test_a_race_in_a_replicated_update_makes_no_suspect` and the next, in `tests/torch/test_nondeterministic_jobs.py`.

**Cost.** Two fingerprints for each such call, only in a replicated job that is not deterministic. A chip's error in one of the other such calls stops the job as a race would, and is held against it only once the update is deterministic.
