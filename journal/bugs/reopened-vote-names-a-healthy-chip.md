# A reopened vote named a healthy chip

**How it showed.** In a job of two hosts, the healthy one dissented from a wrong update, and the job was killed. A restart with momentum turned on reopened the vote, and named it.

**Found by** an independent review of the exact library.

**Cause.** An update's inputs were the state and the total, but not the settings.

**Fix.** They include the step's `assignment`.

**Test.** `tests/exact/test_reopening.py::test_a_job_with_another_optimizer_reopens_no_vote`

**Cost.** Claims of earlier releases have the old inputs. The first fix never reopened them, which a review found. They are now reopened, unless the chip passed its checks in a job of two hosts.
