# The advice for a damaged or unaudited checkpoint led nowhere

**How it showed.** We filled the empty cells of `test_asking.py`, and had it follow every refusal's advice as printed.

**Cause.** The advised `replayaudit resume` named no run. For a damaged checkpoint it also lacked `--accept best`, and did not say what to do with the answer.

**Fix.** One function gives that advice, with the run's folder.

**Test.** `tests/frameworks/test_asking.py`. All 45 cells are asked in each of six kinds of job, and each refusal is followed until the job loads. A second test follows three kinds of advice until the job has trained a step.

**Cost.** None.
