# A product that resized its `out` had no checksum

**How it showed.** A script called `torch.mm(a, b, out=torch.empty(0))`. A chip that always got that product wrong was not named, and its steps were applied.

**Found by** an independent tester.

**Cause.** With an `out` of another shape, a product was only run twice, which cannot show an error that repeats.

**Fix.** The recorder resizes `out` first, as the kernel would. One that shares its memory with an operand is still run twice.

**Test.** `test_a_product_that_resizes_its_out_is_checked_like_any_other` in `tests/torch/test_differences.py`.

**Cost.** PyTorch's warning about resizing an `out` that is not empty is no longer given in an audited function.
