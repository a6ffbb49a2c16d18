# A script's second phase could not be proved

**How it showed.** An independent review of the frameworks found that `verify` of a second `Trainer`'s checkpoint was refused.

**Cause.** The first audit of a process took the verifier's order.

**Fix.** A step log says how many audits its process had made before. A verifier trains so many phases without an audit, in its private view. If the state at step 0 then differs it dissents, unless a framework restarted such a phase. A first version always refused there, and an independent review got a real fault excused by that.

**Test.** `tests/torch/test_phases.py`, `test_a_scripts_second_phase_is_proved` and `test_a_second_phase_in_another_folder_is_proved`.

**Cost.** Each proof trains the earlier phases again, unless the script resumes them, and their checkpoints take memory.
