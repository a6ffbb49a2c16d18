# An independent review of the tests changed since 25607662

A model that wrote none of the changes read the diff of the tests, fixtures, drills and mutants from 25607662 to 978addeb. It asked whether each old test was wrong, and whether the new one is as strict. Two had become weaker, and are mended. No limit, timing or seed was loosened.

| test | what changed | finding |
|---|---|---|
| `test_nothing_on_the_verifiers_side_is_held_against_a_sound_run` | A verifier's own one-off is refused, and withdraws nothing | The old case demanded the bug. **Weaker:** every case took either kind of exception. Each now demands its own |
| `test_the_same_hosts_remember_an_attempt_that_their_folder_has_lost` | Its host has an agent's key | Consecutive numbers demanded the bug. **Weaker:** the same hosts without a key had no test left. That case is back, and demands a new number |
| Two tests of halts | An attempt of the halt is not offered; a replaced choice is refused | Both demanded a bug. Stricter |
| `TestTheSearchForAParentFindsWhatAScanFinds` | Deleted with `parentOf` | Replaced by a comparison of cut and whole lineages |
| `TestManyLaunchesTakeBoundedMemoryAndLoseNoDoubt` | The product's new bound | Same assertions |
| The transcript of a halt | One more entry | As strict |
| Alerts | A new counter; the demo need not scrape `machine_suspected` | The server's test demands that name |
| Harnesses and drills that wait for a fresh status | A full ledger's status counts | Equivalent: `full` is set only on an answer that was otherwise fresh |
| `TestDamageIsFound` | Its folder has a label | Same assertions. The empty folder has a test of its own |
| Step 0 in place of a lone checkpoint; hosts that return to a rolled-back folder | Expected failures became requirements | Stricter |
| `test_state.py`, `test_keeping.py` | A plain `resume` must find rot | Both demanded the bug. The old assertions moved to `--quick` |
| `test_restarts.py` of PyTorch | A named, withdrawn checkpoint is refused | It demanded the bug. The fallback is still tested |
| `test_stops.py` | A flag in place of a variable | It demanded the bug. The variable has a test of its own |
| `test_weights.py` | The verifier dissents for other data, and not a one-off | Forced by the fix. Same assertions |
| Two proofs in `test_lightning.py` | The verifier's fault repeats | Both demanded that its one-off withdraw a sound run. Same steps, bits and assertions. Only read |
| `test_structure.py`, `test_typed_input.py` | Longer lists of allowed names | They are Python's own, or set by the product |
| Three mutants | Planted again in moved code | All were run, and are caught |
| The ledger's harness, moved helpers, new signatures | Mechanical | As strict |

## The new tests

| what | result |
|---|---|
| `fixture.NewJob` showed an empty `run.json` for a moment, at which a running supervisor stops its job | Found by reading, and never seen. The file now appears whole |
| New tests of the command, agent, server, ledger and embedded service, 3 to 30 times each under the race detector, together on 3 cores | No failure |
| 69 new Python cases, 8 times each, four processes on 3 cores | No failure |
| 43 cases of frameworks and proofs, with every step sampled, since their keys are random | No failure |
| `test_deepspeed_restarts.py` got `warmup_min_lr` after it was written, with no recorded reason | The review's run without it did not end in time. A later one passed all 7 cases, so it hides no failure |

The other new tests, and all that came after b23368fd, were only read.
