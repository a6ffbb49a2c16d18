# A restart doubled a gradient that is added by hand

**How it showed.** A DDP job had a critic that FSDP2 had sharded, and that only its second micro-batch's function led to. After a restart it trained on with other bits, and no message.

**Cause.** Such gradients are [found only after the first run](sample-adds-to-a-sharded-second-network.md). The first step after a restart is run twice, and the second run added to what the first had left.

**Fix.** They get back what the first run left.

**Test.** `test_so_does_one_that_adds_to_gradients_by_hand` in `tests/torch/test_no_trace.py`.

**Cost.** One more copy of those gradients, once for each restart.
