# A Lightning proof from a validation's save withdrew a healthy run, or excused a fault

**How it showed.** An independent tester of the fixes saved as each validation ended, with a model that draws no random numbers. The second proof withdrew the healthy run over its random state. With a real fault in its first step, it blamed the loader and withdrew nothing. Another tester found that such a restart has other bits.

**Cause.** The restart made an iterator for the epoch that was over, and its seed shifted the generator. [The refusal for such starts](proof-within-an-epoch-withdraws-a-healthy-run.md) asked only whether every rank's random state was another, and was not reached if all steps matched.

**Fix.** What that iterator draws is undone. Where a shift remains, as with a loader that draws a seed for its first batch, a differing first step is refused only if it differs in every rank's own work. If the steps match and only the random state differs at the end, the proof is refused too.

**Test.** `test_a_proof_goes_on_from_a_save_as_the_validation_ends` and `test_a_fault_after_a_shifted_generator_is_refused_until_the_proof_begins_earlier` in `tests/frameworks/test_lightning.py`. The first replaces a case of `test_no_kind_of_job_loses_a_checkpoint_to_a_proof_that_cannot_go_on_within_an_epoch` that expected a refusal.

**Cost.** A shift that changes the first step of only some ranks is a dissent. A run that an older version restarted from such a save is refused at that restart.
