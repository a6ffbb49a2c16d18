# Two of Lightning's callbacks both wrote `last.ckpt`

**Found by** an independent review of the fix that takes that name back from training that was given up.

**How it showed.** With two `ModelCheckpoint(save_last=True)` in one folder, weights alone replaced the whole `last.ckpt`. Without the audit, the second writes `last-v1.ckpt`.

**Cause.** Any file of this run counted as free, even one that another callback had just saved.

**Fix.** A name that a callback holds is not free. Nor is a file of the other form, whole or weights alone, since after a restart a callback may not know its name yet.

**Tests.** `test_two_savers_keep_a_last_checkpoint_each`, `test_weights_alone_do_not_replace_an_earlier_starts_whole_last_checkpoint`.

**Cost.** None.

**Left,** by reasoning. Two callbacks of one form may swap names, after a restart from before their first saves.
