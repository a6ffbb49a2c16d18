# An independent review of rescued updates, unclear sums and clearances

It read the changes to a PyTorch step, and attacked them with small jobs on CPUs.

| found | how | outcome |
|---|---|---|
| **A wrong moment was rescued, and offered** | A gradient's bit flipped between a call's two runs. The third run and the witnesses read the changed gradient, so the right result was replaced | Mended. After two results, all that the call only read must have its earlier fingerprint |
| **A chip that had gone bad in its updates kept all its steps** | From step 3 its `sqrt` or fused AdamW was wrong in both runs. In step 6 a product named it, or an update whose runs differed | [Mended](what-a-clearance-claims.md) |
| **A standing error in a sum was taken for rounding** | With the limits of 4,096 ranks, a bit worth 1% flipped in a term and in its twin. The certificate said 8e-4 | An unclear step now also tries the known sums. If it passes, the certificate states the coarse limit for errors that repeat |
| A wrong fingerprint of a right result stopped a job that repairs | The third run agreed with the second, whose slot held the wrong fingerprint | Mended |
| On a GPU, the verdict on an update is lost if only some ranks then raise | With the state made to look like a GPU's | A known issue |
| A test of wrong fingerprints could hardly demand `tainted` | It read the ranks' output, which reaches only a process's first test. Its rule was also wrong for FSDP2, where any call of the update taints | It reads the saved call. Three aimed cases were added |

## What held

- A small language model with skewed tokens ran 60 steps on 9 and 16 ranks under DDP, and on 12 under FSDP2. It used at most 0.14 of the finer limit, and no sum kept a twin.
- Rescued updates with batch norm, dropout, clipping and a schedule restarted to the fault-free state, also if all ranks raised in the next forward pass.
- One rank's `OutOfMemoryError` or `KeyboardInterrupt` in an FSDP2 backward pass came out unchanged, in 0.3 s.
- `fp16_compress_hook` with a gradient scaler that overflows kept its bits, with no alarm.
- `verify` refused a run whose first half was not deterministic. Its advice to prove each stretch cannot work there.

## Leads, not reproduced

- An alarm in the rerun of an unclear step is logged, but opens no case. If that rerun has other terms, the step stands under the coarse limit.
- On a GPU, a rank whose script fails waits for its device, which a collective with a dead peer may hold until NCCL's timeout.
- A chip that is named by a reopened case, or for a checkpoint, gets no last trial.

Context parallelism and overlapped gathers were only read.
