# A supervised job with nowhere to resume from

**The problem.** A chip was named in step 20 of a supervised Llama, with three or four spares idle. Every checkpoint held unproved steps of that chip, so `supervise` exited with 1.
With `--verify` it even ended the verifier that was proving them, 13 s after the fault. With as many spares as hosts, one naming also ended all proofs, and the run could never succeed.

| option | result |
|---|---|
| Let the running verifier finish | It mends one case. The verifier may be between two proofs, have too few hosts, or have died with an earlier supervisor. Not built |
| Train again from the checkpoint before the chip joined | As many steps as a proof, but that is usually step 0, a framework would overwrite its checkpoints, and the result is only `screened`. Not built |
| **Whenever no checkpoint is on offer, prove one on the hosts that are idle** | Chosen. It needs no spare beyond the one that replaces the faulty host, overwrites nothing, and gives a `clean` checkpoint |

The newest checkpoint that is not withdrawn comes first. If the chip had erred unseen, that proof differs and withdraws all from that step on, so the next is of the last checkpoint before the error.
A loop's checkpoint can be proved even after retention has deleted it. Each gets two tries, on hosts in another order, since a verifier may be killed or be faulty itself.

Without `--verify` this is done only for a PyTorch job of at most 20,000 steps. Repeating more is a cost for a person to accept, and is what [looking back](looking-back-under-supervise.md) is for.

With `--verify` and four spares, a 3M-weight Llama on three CPU ranks trained again 69 s after the fault, and ended on the fault-free weights.
With default settings and an unseen error in step 14, before a naming in step 28, the proof of step 27 differed and that of step 10 passed. It trained again after 98 s, and also ended on those weights.
So did `Trainer` with one spare, 61 s after the fault. Each is one run, at a load of up to 95 on 32 cores.

**What is left.** If the error came before the first checkpoint, or a framework has deleted all earlier ones, a person must still order a start from step 0.
A proof that was under way when the job stopped is begun again.
