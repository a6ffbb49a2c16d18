# `verify` named a healthy chip after a file was edited

**How it showed.** A job clamped at a limit that it read from a file. The file was edited, and `verify` named the one chip whose batch reached the limit.

**Cause.** The verifier's replays counted as replays of the run's work, though nothing showed that they had its inputs. Hashing more of the script's variables could never show that.

**Fix.** A difference between a run and its proof now only withdraws. The verifier sends a dissent, with the chip that differs as a suspect, and never a claim or a case file. The hashing and the witnesses are gone.

**Test.** `tests/torch/test_verify_beside_a_run.py::test_an_edited_file_withdraws_until_it_is_put_back`

**Cost.** A faulty chip that only `verify` sees is a suspect, and is not named.
