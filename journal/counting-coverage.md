# Counting coverage from what was seen

**The problem.** With 9% of its arithmetic in PyTorch's kernels, a job's `audit_coverage` read 1.0. Certificates had the right figure, a product of two shares, and the metric and the log had only one of them.
Looking for the whole kind found more errors, in both directions.

| job | it said | why | now |
|---|---|---|---|
| Another library's products | 100% | The metric left out the share of weights | 8.6% |
| The same, in a matrix of the others' size, with several micro-batches | 100%, `screened` | Products were counted over all micro-batches, and weights once | 75%, `sampled`. Each backward pass needs its own products |
| The same, in frozen weights | 100% | Only trained ones counted | 16% |
| A head that is multiplied in slices, as TRL 1.21 does | `sampled` | No product had the weight's size, and `addmm_` had no override | 100% |
| `screen="full"` with other attention | that attention was checked | The level alone decided | It names the attention that it ran twice |

**Weights and products are still matched by size.** Matching them by storage fails under autocast, FSDP2 and float8, which multiply copies.
Products that look like a weight's gradient, and that no whole weight accounts for, count as slices of the largest unseen weights that share a side with them. Each is used once, so a chunked head cannot cover other layers.
Products wider than a weight get no such credit: a tied head's would cover most of a model. So weights that a script concatenates count as unseen.

**What went wrong.** Counting by pass made TorchTitan `sampled`, with 24% unseen. Its gate and up are one stacked weight with one product, which had been matched only by the second micro-batch's products.
A stack is now tried as one tall matrix too.

**Frozen matrices.** Nothing cheap tells an idle one from one in another library's kernel. Forward hooks would, but they change compiled graphs and some fast paths.
So one with no product of its size lowers the figure, and leaves the grade alone. The figure is then too low for a job with an unused frozen tower.

A head that is tied to an embedding is treated in the same way, since its gradient comes even if no head ran.

**Still missed.** `_foreach_mm` has no override, and shows only as unseen weights.

**Cost.** A few counters for each product. `addmm_`, `baddbmm_`, `addbmm` and `_addmm_activation` now run twice, where they were not checked, and so do their float8 forms. The test has a head of that form. TRL's own function, under a small Llama with a reference model, was `screened` at four sizes of slice; its trainer was not run.
