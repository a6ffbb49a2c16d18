# A file from given-up steps blocks a healthy run's proof

**How it showed.** A healthy job saved `best.pt`, was killed, and restarted from an earlier checkpoint. The repeated step tied with the file's loss, so the file stayed. Later the job went back to it. `verify` refused, and said to verify that same run first.

A job that only reads the file's loss is refused too, if it updates an average through `load_state_dict`. If the file is tainted, that job is tainted.

**Found by** an independent review of [the fix for late loads](late-or-copied-weights-lose-their-origin.md), which brought both. Before it, such a run was proved even if the file held an error.

**Cause.** No proof covers the steps that a run gave up, and a verifier reads the same file as the run. A note has only the file's digest, so a right file looks like a wrong one. Copies of a file's tensors are known only by their shapes, which an average shares.

**Fix.** None: this is open. The refusal now says what is wrong, and how to go on: remove the file and restart from before its step, or delete the note to take it as given. These were weighed:

| idea | why not |
|---|---|
| Accept the file if the verifier held the same weights at that step | A proof may begin after that step, and a file may hold casts or more than weights. The note needs a new field, and there was no time to test one |
| Let the restart take the note over if it reaches the same state at that step | The likeliest fix. But a note of an open update has the state from before it, and rewriting notes touches heirs and doubts. There was no time to test that |
| Put no copies down to the run's own file for a module that is not trained | An average that is restored from cast copies of a wrong file would be proved |
| Know copies by their values | Built in 981278a3, and undone. A review then got a wrong `clean` for an average with the run's own tainted file, and a frozen layer still brought the refusal. `test_an_average_with_a_runs_own_tainted_file_is_tainted` guards the first |

**Test.** `test_a_healthy_run_that_reads_a_file_from_steps_that_it_gave_up_is_proved` is an expected failure. `test_a_proof_takes_no_file_from_steps_that_its_run_has_given_up` checks the refusal. Its file is right, so a fix must give it a wrong one.

**Cost.** Such a run repeats the steps since that file, or an operator vouches for it.
