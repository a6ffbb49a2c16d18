# What a proof may take as given

**The problem.** Eight listed wrong answers had one shape: a proof, or a grade, rested on an input that nobody had reproduced. It was weights from elsewhere, the draws after a save, a buffer's order of addition, or an earlier phase's restart.
Each had its own guess: grades by module, a vote of the ranks on their draws, a blanket excuse for restarted phases. Three rules replace them. All of this ran on CPUs, on one machine.

## Weights from elsewhere are an origin, whenever they come

A late load is vetted like a first one, at the next checkpoint, and begins a new attempt that lists its origin. We had thought that this needs a change of the protocol. It does not, since an attempt can begin at any step.
A later phase inherits the worst grade of its process.

| also lost its origin | now |
|---|---|
| `safe_open(...).get_slice(name)[...]` | The slice's class is wrapped as the first one appears, since the package does not name it. Reads within `from_pretrained` are left out: it notes its own source, and its shapes would be put down to the next model that loads copies |
| A cast of `get_tensor`'s result, after the first gradient | Such reads now count as a read of that file |
| A load into a module in `extra`, or into one that an object there has as an attribute | Those are asked for their sources too, since the checkpoint holds them |
| A late load of a file whose note is unfinished or does not fit | Refused, as at the start |

**Cost.** An independent model gets the grade of an earlier one in its process. `test_coverage.py` trained 13 in one, and eight of its cases became `sampled`; each now has a process. We considered passing on only a taint. Then a `sampled` model that is trained on would become `screened`.
Weights that a script copies in by hand still count as given. To distrust every unseen change would hit pruning and averaging too.

## A proof uses only inputs that a verifier has reproduced

**Draws.** Each rank's draws after a save must equal its own verifier's.

| when the verifier goes on to the next step | result |
|---|---|
| If the ranks' counts differ | Damage that evens them out is proved |
| If any rank drew | Damage that undoes the only draws is proved. A position is one number, so one flipped bit can do that |
| Always (chosen) | Both are noticed |

Going on runs the script's code after the save, which a verifier has not written. So it now gets links to a read-only mount of the proof's copy, in that place. That mends [an older needless stop](bugs/a-verifier-dies-in-the-code-after-its-save.md) for the target's save.
A real copy would lie in memory, on every node. A script that reads or deletes an *earlier* save by name still fails, and now also if only its target's save is followed by that code.

A copy whose verifier ended at the save, as most of the last release's did, is passed over, so the first proof after an upgrade begins earlier. At a restart it is still used, without any draws. That is sound, since any restart may go on from the state at the save.
If the run's draws mattered there, the proof is refused. Without `Proof.may_begin_earlier` the command then tried from step 0, crossed the restart, and withdrew a healthy run.

**Buffers.** If a sum and its twin do not cancel, fixed terms are added in the job's own buffer, and the step log keeps that plan. The first form held each all-reduce's result until the end of the step.
A reduce-scatter needs its input too, and to hold those would keep FSDP from freeing its gradients. So both are now weak references to the storage. A buffer that is gone by the end of the step is not tried, and older logs have no such plan.

## A verifier repeats the starts of the run's earlier phases

| try | earlier phases begin | if the first weights differ from the run's |
|---|---|---|
| 1 | at step 0 | try again |
| 2 | where the run's process resumed them | withdraw if they are those of try 1. Refuse if a resumed phase ended with other weights than the run's. Otherwise try again |
| 3 | the same | withdraw if they are those of an earlier try. Otherwise refuse, as unseeded |

With two tries, wrong first weights that depend on a restart looked unseeded. A plain third try would withdraw healthy runs: the verifier's earlier phase has no audit, so its restart is the framework's own, and the run's was mended.
We did not run that phase under an audit, which would report to the service and need a folder. Instead the run logs a hash of the weights with which a resumed phase ended.
[That hash alone once withdrew a healthy run](bugs/a-restarted-phase-excuses-wrong-first-weights.md), since an unsaved average differs after a restart though the weights do not. Here the verifier has the restart too.

**A wrong `clean` on the way.** The second try loads a checkpoint of the run's, which may hold the very error. It was refused only where the later phase's model happened to carry a note of that file, and not if the script copied the weights by hand.
Now a try that matches is refused until each checkpoint that it loaded is proved (`test_a_second_try_takes_no_unproved_checkpoint_of_an_earlier_phase`).

**Left.** If that checkpoint is pruned, the log is an older release's, or the verifier's restart has other bits, wrong first weights are only refused, and stay `screened`. A healthy run looks the same.

## What a proof does with each difference, in 0.4.0

| if | then |
|---|---|
| every step reaches the original's state, and the last passes a sample | it writes `PATH-verified`, which is certified `clean`. Retention leaves those alone |
| a step reaches another state or has another value in a claim | checkpoints from that step on are withdrawn, and the chip whose claim differs is a suspect in `status` and `machines`. **Verify again, on yet other hosts:** a proof gives them back, and clears the suspect |
| the state at step 0 differs, that sample fails, or a rank ends with another `extra` | likewise, for all of the proof's checkpoints. A proof of an earlier one does not give back a later one |
| a checkpoint, at the end or on the way, holds another `extra` than the verifier had there | that one stays withdrawn until it is proved itself, even if the next step overwrites the value and a later proof succeeds |
| the difference points at no single host, and the proof did not load where the run did | the command also tries again from the copy before, or first proves the restart on its way. It stops once a difference repeats, or after four more tries. A success gives the checkpoints back |
| a step differs, and the verifier's own reruns or checks of that step show that it erred | it refuses, and withdraws nothing |
| all steps match, and only a framework's monitored metric differs | the command runs the proof once more. It withdraws if the verifier repeats its own scores, and otherwise refuses |
| a second verifier gets what the first got, on other hosts | `status` says so, and `supervise --verify` goes back to a `clean` checkpoint |
| the script's file, the model, the kernels or the number of ranks differ, or all ranks are on one host | it refuses to start, and nothing is recorded |
| the copy is written wrongly, or is lost or damaged later | verify again. Each proof writes a folder of its own (`PATH-verified-2`, and so on), and begins only at a copy that the service holds to be `clean` and intact |

Step logs record what each start was told, but no value that changes as the job goes on. Before its first step a verifier refuses, and withdraws nothing, if the run's first start on its way, or a later one with another command line, had:

- another batch size, accumulation, clipping, seed or precision in its framework;
- other settings of a stock scheduler, or in a proof from step 0, of its optimizer;
- a larger `max_steps`, without which the script would not reach the checkpoint.

Any other mismatch alone stops no proof, so a verifier may turn off its loggers. If a difference then points at no single host, the proof is refused and withdraws nothing in these cases:

| the run had another | and the verifier differs in |
|---|---|
| length | a step's learning rates |
| setting of its optimizer or schedule | those, or the first or last state |
| word on its command line, of which only a short hash is kept | the state at step 0, or what a start's first step computes |
