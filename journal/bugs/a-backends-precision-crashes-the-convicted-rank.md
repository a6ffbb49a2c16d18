# A script that sets `fp32_precision` crashed the convicted rank

**How it showed.** With `torch.backends.cuda.matmul.fp32_precision = "tf32"`, a wrong product ended in a `RuntimeError` as its call was saved.

**Found by** an independent review of the work towards 0.4.0, in c442906a. 25607662 has it too.

**Cause.** `torch.get_float32_matmul_precision` raises once a backend's own setting is in use.

**Fix.** A saved call has each backend's setting, for products and convolutions. One without them opens as before. Nothing else calls that function.

**Test.** `tests/torch/test_saved_precision.py`. **Cost.** None.
