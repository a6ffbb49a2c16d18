# An independent review of the new PyTorch checks

It covered the comparison of hosts, coverage, collectives, and the checks of updates. It ran 19 small jobs against their unaudited bits, and read the CUDA branches. **Nothing ran on a GPU.**

## Found and mended

| job | what happened | now |
|---|---|---|
| Healthy FSDP2, which now and then logs a shard's mean gradient | The last shard is smaller, so its divisor differed. The job stopped, with that healthy chip as the **lone suspect.** On two ranks, so did one that logs a mean loss over its own loss | A number between optimizers' steps counts only if it reaches a gradient, a weight, an optimizer's step or other lasting state |
| Tensor parallelism with a plain norm on part of the sequence, and then FSDP2 | The norm's copies drifted, and the checkpoint was `screened`. No placement mentions the tensor dimension | Its copies are taken from the wider mesh of the other weights. If any such copies differ as the job starts, all are taken to be each rank's own |
| A tied head in another library's kernel, as with a fused loss | It was left out of the coverage | It lowers the figure. Like a frozen matrix, it may be idle, so it leaves the grade alone |

Counting only the calls that write a gradient would have been simpler, and would have lost `max_norm`, which passes through several tensors first. So each storage carries the set of calls behind it.
The wider mesh costs one tally at the start. Experts that each rank begins alike and then trains apart, beside tensor parallelism, are now refused, as they already were without FSDP2.

By reading, Triton takes `PTXAS_OPTIONS` and four `DISABLE_*` switches from outside its family of variables, and no fixed input goes through Triton. They are now compared.
So is `OMP_MAX_ACTIVE_LEVELS`, which changed the results on fixed inputs, and so would have made a suspect.

## Left

- **A chip that errs on the fixed inputs is never named,** however far off it is. It is the lone suspect, which keeps it out. Naming it above some size of error would need the trial's calls to go to witnesses. To let the job go on and leave it to the first sample would trust a chip that is known to differ.
- Of two ranks, each may scale its gradient by a norm that it read with `tolist`. The audit does not see that read, and stops the job with both as suspects. With `item` it goes on.
- An optimizer of the script's own, whose number is wrong from the first step on the one host with a smaller shard, passes for one that uses the shard's size. Its checkpoints are `screened`.
- Not reproduced: a hidden setting that changes only backward kernels or large shapes would still get a chip named. On a GPU, a proof of a compiled run from before the launch configurations were pinned may dissent.

## What held

Muon, ZeRO, fused AdamW under HSDP, one-cycle schedules with clipping, and `addmm_`, `baddbmm_`, `addbmm`, recurrent and bilinear layers kept their bits. A wrong rate, a wrong decay of weights or of their average, and an update from a hook were all stopped.

With PyTorch 2.11 and 2.16 installed, the hooks on CUDA graphs and on Inductor's trees were called, and `cublas_settings` ran, but for 2.16's two sizes of workspace, which need a device.
Inductor's settings belong to a thread in 2.16, but autograd hands them to its own threads, so the pinned configurations should hold in a backward pass too.
