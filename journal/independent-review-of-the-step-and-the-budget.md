# An independent review of the cheaper step and the budget

A model that wrote none of it tried upgrades from dd73e34e, unusual scripts with injected faults, and every change to an older test. All jobs were tiny, on the CPUs of one overloaded machine. Each find had a control without its trigger.

## Finds

| found | in dd73e34e | now |
|---|---|---|
| With the hashes of results shed, a wrong product in a gated block, as in xLSTM, was applied in steps with checksums too. The certificate still gave odds of 99% | Nothing is shed | Mended. Shapes had been taken for the flow of data |
| The rescue after a wrong replicated update kept a number that the script had computed from the wrong weights, such as a validation loss. A restart had other bits | No rescue | Mended. The first fix still took any iterable in `extra` for a loader. It costs a repair: a job with a plain counter in `extra` now stops after a wrong update |
| A wrong update was applied and certified if the script then averaged or broadcast the weights | The same | Mended |
| A case that dd73e34e had left open in a crash was closed without a word, if the model has convolutions | Named | The chip is the lone suspect, with or without convolutions. A case of today's release still names it |
| A fused update had other bits if only some threads flush denormals | The same bits, at that size | Mended |
| A tensor that `torch.func` left in a library's object crashed a healthy job | The same | Mended |
| In a job that is not deterministic, a race in the script's own optimizer makes a healthy lone suspect | Refused | A known issue |
| With `late_tally`, a first write before the step, in a false alarm, makes all hosts suspects. A job in which one rank skips a step had not ended after 140 s | No such switch | A known issue |

## What held

- **Upgrades.** dd73e34e trained and restarted each job, and today's code went on with the same bits and proved it from step 0, with nothing withdrawn: DDP, FSDP2 with activation checkpointing, convolutions, `Trainer`, and Llamas with tensor, pipeline and expert parallelism, HSDP, FSDP2 with tensor parallelism, and the level `light`. The Llamas shared an old ledger, and had unread spools. The stand-in kept its bits.
- The doubts about a named chip and a lone suspect outlasted the upgrade. Each blocked a restart until a proof.
- A wrong update that was followed by an error, `break` or `finish` named its chip, and left no checkpoint of two steps. After a `KeyboardInterrupt` in the next gradient nobody was named at once, and nothing wrong was saved.
- DDP and FSDP2 jobs each got six signals, KILL, TERM or INT, at random moments. Both ended with the unaudited bits, and were proved.
- Under the budget, jobs that change their lengths, micro-batches, experts or recomputation from step to step kept their bits across a restart, and were proved.
- Four fused optimizers kept their bits in four types and five shapes. Sums in the update of huge, tiny, cancelling and non-finite terms raised no alarm.
- In 96 stand-in jobs that worked ahead, each with one fault, no healthy chip was named, and each ended or restarted with the right bits.
- Reading c9c01bc1 and 55c8c349 showed no fault.

We guessed that a Mamba layer would hide a wrong product. It does not: its second widening product makes the layer's last input an end.

## Changed tests

No seed or time limit was loosened.

| change | verdict |
|---|---|
| Lowest-bit errors in sums moved to the level `full` | Needed for float32 sums between samples. The default level has new cases with larger errors, and an expected failure. But 14 cases pass at the default unchanged, and so should guard it. Seven in `test_differences.py` were put back, and seven in `test_llama.py` were reported |
| A checksum makes a sum's whole group suspects, and not its sender | A true loss, which follows from checksums. The level `full` keeps the old assertion |
| `test_network_card.py` was deleted | It took the only test of hosts whose names lead to loopback. Restored |
| Three tests of closing gloo's sockets were deleted | Their code is gone. Forks and lost ranks are still tested |
| A wrong update may leave a rescue of its step | As strict: that must equal a healthy run's state |
| A misprinted update no longer taints if replicas agree | As strict: the grade is still exact, and the bits are the unaudited job's |
| Supervisors get `--redo-at-most` | As strict. Going back by default is the new rule, and has its own tests |
| A job that is not deterministic is no longer refused | Deliberate, and has its own tests |

Two new tests depend on time. In `test_tree.py` a healthy thread must answer within 1 s; it passed 12 of 12 runs at a load of over 100 on 32 cores. In `test_lost_ranks.py` a job must reach its frozen step with a timeout of 30 s.

## Not tried

GPUs, several machines, compiled jobs, frameworks other than `Trainer`, upgrades from bf99e795, and groups large enough for unclear sums. The budget's odds were read, and not measured again. Our jobs began to shed after step 6, in place of step 1,000.
