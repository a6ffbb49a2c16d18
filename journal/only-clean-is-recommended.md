# Only a clean checkpoint is recommended

**Problem.** The brief promises that the recommended checkpoint comes before the first corruption. `resume` gave the best grade that a run had, which for a PyTorch job is `screened`.
The screen catches 81% of 2,143 one-off faults at once, so about one in five left a corrupt checkpoint that we recommended. Eight known bugs had this form, and the check of the promises broke row 4 in two stories.

**Options.**

| | result |
|---|---|
| Close each hole of the screen | Four of the eight close with a few lines each. But a check that does not repeat all of a step's work on another chip misses some error, so the class stays |
| Run every operator twice | In a trial, a step of a Llama of width 512 took 2.46 s, against 0.99 s audited and 0.74 s unaudited. It still misses an error that repeats |
| Warn that the checkpoint is only screened | That is what we did. A script takes the path and never reads the warning |
| **Recommend only `clean`** | Chosen. It costs no time in a step, and does not depend on what the screen sees |

**Details that had to be decided.**

- *Step 0.* A run whose step 0 is `clean` and whose later work is unproved would be sent back to the start. The service refuses instead, even if the later files seem lost, since storage comes back. `--accept screened` still gives a `screened` step 0 before `sampled` work: that is an order.
  Our first refusal was an empty answer. A drawn drill of a sampled job, whose step 0 is `clean`, took that for a lost certificate, and rightly. The answer now describes step 0, with `available` false.
- *`sampled`.* It is shown as unproved too, but only if no newer `screened` one is. The better grade is the safer advice.
- *`--accept-doubtful`.* A doubtful checkpoint is always unproved. With `clean` as its grade the flag would do nothing, and every script that has it would begin to fail. So without `--accept` it implies `best`, the former default.
- *Restarts.* A job that crashed would have gone on from the same state had it not crashed, so to refuse that state protects nobody. It goes on, and logs "going on, unproved".
  We assumed that `supervise` did the same. It did not: once a run had any `clean` checkpoint it went back to that, however far a verifier lagged. It now takes the unproved one, except past a verifier's dissent, or where `--accept-doubtful` would make that a doubtful one.
- *The alert.* `CleanPointAgeing` would have fired for ever on each job without a verifier. It goes by the unproved checkpoint where there is no `clean` one, which is what it measured before.
- *Where.* A first trial changed only the command, in four lines. The rule is in the service, so that `status`, the dashboard, the metrics and every client of the API agree.

**The trap in the tests.** A test that expects `resume` to refuse a tainted or doubtful checkpoint now passes whatever the job did. So each asks at the job's own grade.
The drills and the check of the promises ask both ways, and hold only the default to promise 2.

**Cost.** A PyTorch run has no recommendation until `verify` has repeated its steps, which takes as long as they did. A job that cannot be proved never has one.
An error that the screen misses is still applied, and names nobody. A question for `clean` also looks at the run's newest certificate, and at its files only if that is unproved.
In `BenchmarkCalls`, on a machine too busy to show a small difference, such a call took 55, 58 and 149 µs, against 57, 47 and 142 µs before, timed in turn.

**Tests.** `cmd/replayaudit/unproved_test.go` and `tests/torch/test_unproved.py`; the stories `unseen_error` and `small_error_in_a_sum`.
