# An independent review of the tests changed since 7bf9c6d6

A model that wrote none of the changes read the diff of the tests, checkers and scenarios from 7bf9c6d6 to 6039c6b2. It found no seed or time limit that was changed to get a pass, and one workload that was.

## Faults

| test | finding | at 6039c6b2 |
|---|---|---|
| `test_a_run_that_came_back_on_fewer_ranks_is_proved_in_two_parts` | It demands that checkpoint 2 is pruned. That takes a certificate which reaches the running job within 0.35 to 0.65 s. With the service paused, the checkpoint stays in both cases | That assertion is gone |
| The same | It failed 5 times of 5, and its restart was then moved from step 3 to step 2 | Step 3 is back, through the `verify` command. A pruned restart is a new expected failure |
| `test_a_deepspeed_script_that_draws_its_batches_restarts_as_it_is` | A strict expected failure that passed. The generated jobs still excused its bug | Both are mended |
| `test_each_expected_failure_is_a_known_issue` | It failed for a missing line in the README | Mended |

## Changed tests

| test | what changed | finding |
|---|---|---|
| Links, and their drills and campaign | Four or five faults in place of three, and longer jobs where two chips err | Forced by the new rule, whose cost is recorded. The four tests of a healthy host keep their faults. The checker also objects to an early suspect. `scenarios/links.toml` keeps its 20,000 steps, with none to spare |
| `test_a_link_is_forgotten_when_its_fault_stays_away` | Five faults | Its first assertion is as strict. Its second now adds nothing |
| A generated job's kill | A barrier comes first | It fixes the step of the kill, which the comparison with an unaudited restart needs. These jobs are no longer killed while another rank is well ahead |
| A generated `Trainer`'s inexact restart on three ranks | Generators are compared with the unaudited restart's, and weights only until the draws differ | Weaker for later weights, since only the audit keeps DDP's order of sums. Stricter for generators |
| The wheel's files | The verifier's hook and its cache | Still an exact set of top-level names |
| Lightning's plateaus and positions | The tests of refusals have other jobs | Their old jobs must now be restarted and proved. Stricter |
| Halts, later tries, `check` of an accused host, `VerifierErrsInUpdate`, unknown variables | Other answers | The old ones demanded a bug |
| Expected failures of the judge, keys and supervisor | They are requirements, or narrower | Stricter |
| A moved run that is "claimed and gone" | Its origin ends first | Same assertions. The unended origin has its own test |
| A suspect's heir | Another reason in the text | The refusal is demanded as before |
| Two tests of odd values | Skipped where the library's own product is wrong | The condition is measured, and is false here for bfloat16 |
| Two numbers of attempts, an expired token, shared checks of heads, ports, the seccomp skip | Setup | As strict |

## The loosened tests of the earlier review

| item | finding |
|---|---|
| A plain `resume`, and "not this path" | Mended: they name a grade and an answer. `expectOnlyUnproved` is gone |
| `Ending.recommended`, `service.resume` | **Not renamed.** Only their docstrings say which grade they ask for |
| The checker's suspects and corrupt offers | Mended, each with a doctored record |
| Heirs, healthy lone suspects, the shifted generator, the plateau | Mended. An unseen note after an origin's end is an expected failure |
| `GO_ON`; PEFT's prompt under FSDP2 | **Kept**, with reasons. The unaudited job cannot resume that prompt either |
| Megatron's larger fault | Kept. The old fault has a test of its own |
| Drawn faults at rest, and messages | Mended. A suspect at rest is demanded only for a lone fault, with no events, under `replace_and_resume` |
| Wrong sums | The redone steps are back under `repair`. The default's stop is an expected failure |
| A changing order of addition | **Unchanged:** it passes with the check of small errors off, and demands that the certificate says so |
| The deleted and changed workloads | Restored or replaced |
| gloo's timeout; one seed for hashes; `os.urandom` | Mended, but one case and the jobs with flipped memory keep a short timeout, and the hang is an expected failure |
| The judge's hour | **Unchanged** |

## Runs, on a busy machine

| what | result |
|---|---|
| Most new Go tests of the command, server, ledger and agent, 5 to 25 times under the race detector | No failure |
| Most new Python tests, 1 to 4 times; that of the network card 20 times | Only the faults above |
| 20 cases of links under 15 names of the run, since a name chooses the relays and depends on the order of tests | No failure |
| The faulty network card of an exact job, 11 times | No failure |
| Python's expected failures | All others fail as they state. That for an older PyTorch does not apply here |

Only read: the judge's new tests, seven of Go's expected failures, the changed drills, and all after 960b9efb.
