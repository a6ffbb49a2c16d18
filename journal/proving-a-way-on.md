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

## If no proof passes

An error before the first checkpoint still needed a person: the proof differed at step 4, and `supervise` exited with 1. So did a job whose look back decided nothing, after it had trained to its end.

| option | result |
|---|---|
| Pin older checkpoints for every job, as for one with a log | Without a log none can be cleared but by a proof, which costs as many steps as training to it. So up to 11 checkpoints of disk would buy nothing. Not built |
| Begin again whenever nothing is on offer | A script that does not repeat, or a lone suspect with no spare, would go round for ever. And storage that is away looks the same |
| **Begin again if the cause is a doubt, the folder is there, and a host that trained is left out** | Chosen. Each new start then lacks one more host, and `--removals-per-hour` bounds that |

One limit, `--redo-at-most`, now covers a proof, a start from step 0, and a return to an old checkpoint, which had none. With `--verify` proofs have no limit, as before, but a start from step 0 does: two crashes of a verifier must not discard a month.
A job that has trained on in doubt gets the proof of its oldest checkpoint that would clear the newest, so it keeps the later steps.

**What we got wrong.** The library took the supervisor's `from-scratch` for a stale order, and refused to start: only mocks had ever been given it. And a mock that ignored the order and exited with 0 made `supervise` succeed, with the doubt still there. It now demands a new attempt.

**What is left.** A proof that was under way when the supervisor stopped is begun again.
