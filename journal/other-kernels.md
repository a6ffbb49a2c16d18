# Convolutions, other attention, and other libraries' kernels

## The problem

Only `scaled_dot_product_attention` was watched. Variable-length attention and convolutions went round the overrides, a `BlockMask` argument raised a `TypeError`,
and a model on Transformer Engine had no checked product at all. Nothing told us when PyTorch added an operator.

## Choices

| question | chosen | not chosen |
|---|---|---|
| Convolutions | Rows beside attention: compared with their recomputation, and run twice at `full` | Running them twice by default doubles a convolutional network's arithmetic. A checksum needs a tolerance for Winograd's and FFT kernels, which nobody has derived |
| `BlockMask` | Its attributes and the closure of its `mask_mod` are opened into tuples, which the code for batches already copies and sends | PyTorch's own flattening is private, and leaves code in its context, which no rank may send to another |
| Reaching another library | Standing in for a module's function. Transformer Engine and FlashAttention 2 and 4 all look theirs up at each call | Overriding operators reaches compiled graphs too, but only FlashAttention 2 and 3 have operators |
| Its checksum | On the result that it gave | Asking it for float32 sums is about 100 times tighter, but changes the call, and needs a GPU to show that the bits stay |
| Its verdict | A lone suspect, as for any code that is not PyTorch's | Naming needs witnesses that run the kernel, and trust that it never races |
| DDP's hooks | The three stock ones that keep no state. Their sum is launched on the job's thread, and their callback only copies | PowerSGD keeps state, and launches sums from callbacks |

Only the chosen ones were built.

## Old step logs

The new results are in claims, so a proof of an older run with convolutions would have dissented, and withdrawn sound checkpoints.
Step logs now record the form of their claims. A verifier leaves the new entries out for a log that does not.

## Not known

Variable-length attention has only GPU kernels, so its rows are checked against their schemas and have never run. The declarations have met stand-ins, and not the real libraries.
If cuBLASLt adds a split product in 16 bits for Transformer Engine, healthy checksums could fail.
A product that accumulates costs a copy of its `out`; folding that into checksums beforehand would save it.
