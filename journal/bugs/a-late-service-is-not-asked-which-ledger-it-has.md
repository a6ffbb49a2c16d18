# A service that comes up late is not asked which ledger it has

**Found by** an independent review.

**How it showed.** The ledger was restored from a backup, and a job was told to resume from a path while the service was still coming up. It should be refused until an operator accepts that ledger.
It trained on if the service came after 11 s, and after 8 s once [a start's questions began early](../a-restart-in-few-rounds.md).

**Cause.** The job first asked for 3 s which ledger the service has, and took silence for a mere outage. Then it waited 30 s for the list of checkpoints, and trusted whichever ledger gave that.
And the silence that an early question met was kept for 10 s, as if it were an answer.

**Fix.** The long wait comes first. An early question that has already ended in silence is asked again.

**Tests.** `test_a_service_that_answers_only_after_a_wait_is_asked_for_its_marks`, in `tests/torch/test_late_service.py`, and `test_silence_is_not_kept`, in `tests/library/test_questions.py`.
