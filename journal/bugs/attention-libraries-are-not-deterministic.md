# The launcher left FlashAttention and Transformer Engine free to race

**How it showed.** By reading. Both ignore PyTorch's switch, so such a job would lose its samples of the backward pass, and every proof.

**Found by** an independent review of our assumptions about GPUs.

**Cause.** Transformers passes `deterministic` to FlashAttention only by `FLASH_ATTENTION_DETERMINISTIC`, and Transformer Engine goes by `NVTE_ALLOW_NONDETERMINISTIC_ALGO`.

**Fix.** The launcher sets each where its package is installed. To set them always would make `verify` refuse every older run, since it compares those variables. To leave them out of that comparison would let other kernels withdraw a sound run.

**Test.** `test_the_launcher_asks_attention_libraries_to_repeat_themselves` in `tests/torch/test_gpu_traits.py`. It shows only the variables: no GPU has run this.

**Cost.** Their deterministic kernels are slower, by an amount that we have not measured.
