# Retention deleted the best model that a way back needed

**Found by** an independent review of recovery.

**How it showed.** A chip's wrong score overtook the best, and `Trainer` deleted the true best model. The job later went back to before that score, and exported its last weights as the best. `supervise` exited with 0.

**Cause.** The audit kept each way back, but not the checkpoint that this names as its best. And `Trainer` forgets a best model that is gone.

**Fix.** Under `Trainer` and Lightning, a former best is kept while a protected checkpoint or clean copy takes it for the best. With `load_best_model_at_end`, a job whose best model is gone is refused at its end.

**Tests.** `test_the_best_model_of_a_clean_copy_is_kept_once_it_is_overtaken`, for both, and `test_a_job_whose_best_model_is_gone_exports_no_other`.

**Cost.** Up to one more checkpoint for each that is protected. Rank 0 reads their notes before a deletion.
