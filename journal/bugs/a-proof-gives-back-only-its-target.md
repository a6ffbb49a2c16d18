# After a retry, a framework's sound checkpoints stayed withdrawn

**How it showed.** The generated jobs found it. A Lightning job had restarted within an epoch. A first try withdrew all after the restart, a later one proved the target, and the three checkpoints between stayed withdrawn.

**Cause.** [A framework's proof compares only its target](frameworks-proof-gives-back-what-it-passes.md).

**Fix.** The command also proves each checkpoint on its way that is still withdrawn, and stops at the first that fails. It does so too if a retry dissents from a later step than the first try did. And after a start that is known to be inexact, it first proves the run's restarts, so that nothing is withdrawn at all.

**Test.** `test_a_proof_gives_back_the_sound_checkpoints_on_its_way`, and `test_a_fault_after_an_inexact_restart_withdraws_only_its_own_steps`.

**Cost.** After a dissent, those steps run once more, and each such checkpoint gets a clean copy. A verifier that no command started still gives back only its target.
