# A restart in a script's earlier phase excuses wrong first weights of a later one

**How it showed.** A script trained two independent models, and was killed once in the first. A chip erred as it built the second. `verify` saw the difference, and only refused.

**Found by** an independent review of the PyTorch jobs.

**Cause.** A verifier trains an earlier phase without its restarts, which may have given it other bits. It does not know whether they did.

**Tried, and undone** (fe8d66db). Each rank fingerprinted its weights, buffers and generators as a phase ended, and a restart excused nothing if the verifier's were the same. An independent review then began the later phase from an average of the weights, which no checkpoint holds. That healthy run was withdrawn, which is worse than this refusal.

**At first left open.** Nothing was called `clean`. That review also saw such a run withdrawn with no restart, if the script asks for its earlier phase's last checkpoint. The verifier loads that, and so never computes the average. We did not try the two mends that we saw. To refuse whenever a verifier has resumed an earlier phase would excuse wrong first weights in most scripts with phases. To train that phase from its start would make every proof as long as it, and be wrong where the run's own job had resumed it.

**Fix.** [A verifier tries both](../what-a-proof-may-take.md).

**Test.** `test_a_restart_of_an_earlier_phase_excuses_no_wrong_first_weights` and `test_a_phase_that_begins_from_an_unsaved_average_is_proved`.

**Cost.** A first proof takes the time of the earlier phases.
