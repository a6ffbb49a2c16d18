# Persistent loader workers gave a restart or a proof other dropout

**How it showed.** The generated jobs found it. With `persistent_workers`, a Lightning restart at an epoch's end had other bits than the unbroken job, and a `Trainer`'s proof from a clean copy withdrew a healthy run.

**Cause.** A loader draws a seed for each iterator that it makes, and with such workers it makes only one. A restart made it again, after it had loaded the random state.

**Fix.** If the run had made that iterator, a Lightning restart makes it without moving the generator. So does a `Trainer`'s verifier, except where the run itself restarted. A proof of an older version's restart draws as that did.

**Test.** `test_a_restart_does_not_seed_persistent_workers_again` and `test_a_second_proof_does_not_seed_persistent_workers_again`.

**Cost.** None. A `Trainer`'s own restart still draws, as it does without the audit.
