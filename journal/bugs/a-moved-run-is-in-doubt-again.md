# A moved run was in doubt again, though its doubt was proved

**How it showed.** A chip was named, `verify` proved its steps, and the run's later checkpoints were recommended. Then the folder was moved and the job went on. `resume` refused its new checkpoints as doubtful. An independent review found it.

**Cause.** A moved, copied or renamed folder becomes a new run, and keeps its notes of doubts. Only a `clean` certificate ends a note, and the service has that under the former run.

**Fix.** Notes that end before the move no longer count for the new run's checkpoints. None is lost: a job that loads one of the former run's checkpoints holds it against those notes and that run's proofs, and refuses it or taints all that follows. That now holds for one from a backup too.
A dissent's note always counts, as it may come later, and a proof deletes it. So do all notes of a folder that was moved back.

**Test.** `test_proved_steps_stay_out_of_doubt_if_the_run_is_moved_after_the_proof` and the two after it, in `tests/torch/test_named_chips.py`.

**Cost.** None.
