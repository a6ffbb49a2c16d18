# `verify` passed over a copy that a restart needs

**How it showed.** A healthy DeepSpeed job validated with persistent workers, drew on rank 0 after each save, and read its shard again after a restart. It stayed withdrawn, with both chips as suspects. 0.4.0.dev5 proved it.

**Found by** an independent review of the fixes of `verify`.

**Cause.** It is a regression of [this fix](a-position-that-moves-after-a-save-is-proved.md). A resumed verifier seeds the validation's workers, which the run had started earlier. So its draws after the save were not the run's, and no proof could begin at its copy.

**Fix.** A proof begins at a copy if the run's draws less the verifier's are the same on all ranks, which one host's damage cannot be. That alone fails in two related jobs:

- Only rank 0 validates. So the verifier notes which of its draws became the seed of persistent workers, and the ranks also compare without those.
- The verifier seeded them after an earlier save, and so has another state than the run at this one. The next proof then takes none of the run's draws, so they are no longer counted, unless the first batch is drawn from them.

A second review found a plainer form, with no workers. A kill during rank 0's sample left its record at the save, while the other rank had begun its next step. The verifier did not go on, since one rank had not, and the counts were unequal. It now goes on if any rank did, and a rank whose record is of the save has no later draws to compare.

**Test.** `test_a_rank_that_was_killed_before_its_next_step_has_no_draws_to_prove`, `test_a_verifiers_seed_for_its_workers_is_no_damage` and `test_draws_do_not_matter_if_the_verifier_was_elsewhere_at_the_save`.

**Cost.** A verifier that goes on to the next step searches its heap for loaders once.

**Later.** Damage passed if it evened out the ranks' draws, and an old copy at a restart was passed over. [Ranks no longer vouch for each other](../what-a-proof-may-take.md), which mends both.
