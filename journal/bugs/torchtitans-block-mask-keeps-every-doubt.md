# TorchTitan's block mask kept every step in doubt

**Found by** an independent review of TorchTitan.

**How it showed.** With FlexAttention and over 1,024 tokens in a micro-batch, a look back cleared no step.

**Cause.** The mask was made before the audited function, by calls too large to be logged.

**Fix.** With FlexAttention the preprocessing runs within the step, and only its inputs are logged. A run that an earlier release began keeps its way, since its batches would get other digests.

**Tests.** `test_torchtitan_with_a_large_block_mask_is_cleared`, `test_a_repair_makes_its_block_masks_again`.

**Cost.** Each rerun makes its masks again, and a pipeline preprocesses one micro-batch twice. The compiled mask has not run within a step on a GPU.
