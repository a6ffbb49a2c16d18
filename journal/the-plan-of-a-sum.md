# The plan of a sum, and what else NCCL does that gloo does not

**The problem.** All tests ran on gloo. A reading of NCCL's and PyTorch's sources found five traits that gloo lacks, and a backend in Python that copies them (`tests/support/like_nccl.py`) showed four wrong answers. None of this has run on several GPUs.

| trait | what the audit did | now |
|---|---|---|
| FSDP2 reduces by `PREMUL_SUM` under TorchTitan | No twin and no bound. 1,000 was added to a gradient and applied. Our own TorchTitan test forced plain sums, which hid it | It has both. Any other reduction is listed as unseen |
| A batch of messages has one handle, which is no operator's | The older backend stopped a healthy job. The newer applied a damaged message, and lost all samples | A batch's calls arrive with its handle |
| A twin need not have its sum's order of addition | It stopped a healthy job | That family of sums is left to the bound |
| Other hosts may add in another order | Healthy replicas were suspects, and a proof would have withdrawn a sound run | A refusal |
| A posted receive is a kernel that spins | By reading: the tally waited for the device, and so for ever | It waits for the checks' own streams |

## Factors

The factor goes on the sending side of the bound, since each rank may have its own, and it may be a tensor on the device. PyTorch 2.11 hides it from an operator, so there it is noted as the group is called.
Known sums now use the job's own reduction where that is exact, since an average is another kernel.

## Telling a plan from a fault

An earlier entry [gave this up](bugs/sums-that-look-wrong-stop-a-healthy-job.md): twins that differ within the bound look the same either way. They do in one sum. What we considered:

| option | why not, or why |
|---|---|
| Try every kind as the audit starts | The kinds are known only after a step |
| Try each in the job's own buffers, within its first call | It must wait there, which can deadlock an asynchronous call |
| Try it in those buffers at the tally | They may be freed by then, or no longer registered |
| Fall back whenever a first twin fails | It excuses a chip that is faulty from the start |
| **Try it in our buffers at the tally, and weigh the job's own twins** | Chosen |

A trial is six collectives: fixed terms twice, their twin, and three sums that cannot round. Lengths are rounded down to a power of two, so a job whose lengths vary has few trials, and a verifier has the same ones wherever it begins.
A result is hashed in seven interleaved parts, and two plans differ only if most parts do. With one hash, a single stuck bit would have made a faulty replica a refusal and not a suspect.

A registered buffer shows only in the job's own twins. They count as another order if the kind is new, the group has over two ranks, the bound and known sums in that very shape hold, at least 16 elements and 1 in 256 differ, and a rerun fails too.

**What is left.** Without reruns, an error that changes that many elements, each within rounding, in the first sum of its kind, passes for a plan. So does one that a chip repeats from the start in the job's own sums and in no known one. The certificate then lists small errors in sums as unseen, and `verify` sees them.
A plan that differs in only a few elements stops a healthy job. A proof that differs is refused, and does not dissent, if even one part of a trial differs. That may be a faulty chip, but a refusal proves nothing either. It still dissents if no part does, as when those elements lie past the trial's length: that looks just like a small error in the original's sum, which `verify` must find. Of a registered buffer's plan we know only that it is not the ordinary one, so two such that differ make a proof dissent. So does any other plan if the step log is older than this change.
The tally's own sums still queue behind a receive that is posted on the same communicator.

**Cost.** One more field in each tally. A step that has a new kind of sum has its trial, and about seven more rounds. A family without twins halves its traffic, and sees only large errors.

**Tests.** `tests/torch/test_nccl_traits.py`, `test_plans.py` and `test_streams.py`.

## The other checks of a sum, in 0.4.0

- An error that ignores the sign would cancel too. So each step also tries a short sum whose exact result is known, and each sample tries one of every shape.
- A summand that the sum does not overwrite is read again after the launch. If it has changed, its chip alone is the suspect. Otherwise the whole group is.
- What went in is also compared with what came out, within the worst case of rounding. That sees results that are not finite.

After a small error the job stops, unless the step can be redone and its sums are right this time. There are neither checksums nor twins below the level `standard`,
or with `report_only`, whose audit may stop on one rank alone. Every rank must make a given sum on the job's own thread, and in the same part of the step: inside the marked function, after it, or between steps.
Sums after the optimizer's step have twins too, checked or not, since a rank that has skipped that step makes them.

NCCL chooses it by the hosts, the length and the buffers. So in groups of three or more ranks, each kind of sum is tried on fixed terms in the step that first has it.

| found | result |
|---|---|
| A twin cannot cancel, as may happen where switches add, or in a registered buffer | That group's sums of that kind keep only the bound and the known sums. Certificates say so |
| Replicas add their own sums in different orders, or in a changing one | `SetupError`. Make the hosts alike, or pin `NCCL_ALGO`, `NCCL_PROTO` and the number of channels |
| A verifier's hosts add otherwise than the run's, or the order keeps changing | `verify` refuses, and withdraws nothing. If the run moved to other hosts, prove each part by itself |
