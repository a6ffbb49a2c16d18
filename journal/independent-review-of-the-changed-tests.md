# An independent review of the tests that the seven rules changed

A model that wrote none of it read the whole diff of the tests, drills and CI since 325464a1. It asked of each change whether a rule forced it, and whether the test still has its fault and demands as much.

| group | what changed | finding |
|---|---|---|
| Only `clean` is recommended | `resume` is asked at the job's own grade | Sound. Two Go refusals were still asked only plainly, where any unproved run is refused. They now ask both ways |
| A doubt that misses an heir | Two known bugs became tests of a plain `resume` | **Empty:** they would pass without their fault. They now also pin the limit, that the heir is still offered as `screened` |
| Damaged messages | A name became exactly that lone suspect, and no verdict | Sound. With the rules of five and ten faults gone, healthy hosts become lone suspects in two tests that once blamed nobody. Four cases of deleted code are gone |
| Drawn drills of messages | Nothing, and that was the fault | **Emptied:** machine faults that wait for a replay or a verdict never came, in 11 of 30 seeds, one of them in CI. They now come at the third message, or at a restart. All 11 pass, with no event skipped |
| Damage at rest | A suspect in place of a name | An exit code had been dropped, and is back. Drawn Llamas now forbid that name, but do not demand the suspect; `test_llama.py` does |
| Reruns | Stops in place of redone steps, and a refused restart | Forced by the rule, and each redo keeps a case. Only the two tests of `test_no_trace.py` that mean to do so lose their reruns |
| Halts, origins, the ledger | `--trust`, local overrides, skips | Same faults, and as strict or stricter |
| Lightning | Restarts are ordered, and unclear proofs refuse | Sound |
| PEFT | A plain prompt under FSDP2 is refused, and was `screened` | No rule asks for it, but PEFT cannot load that checkpoint. The changelog has the step |
| Megatron | Bit 17 of 16 values in place of bit 10 of one | A larger fault, as it must reach the weights. The same assertions, and the old fault is a case of the test beside it |
| Faster CI | Warm forks, lanes, one compiler thread | No test compiled with Inductor's pool any more; one does again. A Llama drill's ranks now share one seed for Python's hashes, so only jobs under `torchrun` can show an order that depends on it. The test marked `alone` has only its lane's cores to itself |
| Mutants | Two renamed, two refreshed | All apply. Those four were run, and are caught |

**Counts.** CI's commands collect over 4,260 Python tests, against 3,994. Of the 149 ids that are gone, 40 were only renumbered, four went with the code that they tested, and the rest were renamed or replaced as above. Ten of Go's 334 names are gone, and each has a successor. One expected failure is new: a chip that is far wrong on the fixed inputs at the start is only a suspect. It is strict, and in the known issues. The new skips need a GPU, TensorBoard or a recent PyTorch, and CI has the last two.

**Lesson.** A drill passes if an event never comes. When a rule removes a moment, look for the scenarios that wait for it.

## A second reading

Another model, which also wrote none of it, read that review's own edits and the later changes. It ran nothing for this, and found no test that is weaker than at 325464a1.

| what changed | finding |
|---|---|
| `LineOfAWeightIsZeroed`, and the moment's case that inherits from it | The same fault. It demands no name and exactly `h2` as the lone suspect, as the rule for damage at rest gives. The checkpoint on offer must still be right |
| Three stories of the promises, and their checker | They only gained demands |
| A restart of a job that reads its loop's count | It is no longer refused, and its test is back to its assertion of 325464a1 |
| Seats | A long test waits before it starts. No test's limit, seed or workload changed, but fewer run beside it |
| The judge's Go tests | They now yield to the lanes, so the package may take an hour, in place of Go's ten minutes. None reads the clock, so that only guards against a hang |
| `make quick` | Of the judge's tests it runs only the transcripts. CI runs all |

Five tests are now new expected failures: the one above, a late race, shared state that first changes in a rerun, a proof whose plan differs past the trial's length, and a one-off in the update of a script with threads.
Each is strict, has `raises=` and is in the known issues, and each known issue has its test. The changelog said that `verify` no longer withdraws a healthy run, though that proof still does. It now claims only its two cases.
