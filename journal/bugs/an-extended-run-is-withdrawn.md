# A run that was given more steps, or other arguments, was withdrawn for good

**How it showed.** An independent review of a newcomer's use of `Trainer` raised `max_steps`, trained on, and ran `verify`. The run was withdrawn, and retention had deleted the one checkpoint whose proof could give it back. A verifier with another learning rate withdrew a healthy run too.

**Cause.** The default schedule depends on the total, and no log recorded that or any other argument.

**Fix.** Each start's step logs have its length, the settings of its optimizer and stock schedulers, its framework's main options, and a hash of each word of its command line. Each step has a hash of its learning rates.

- A verifier gives Transformers' stock schedules the total that the run had in each step, so such a run is proved with its last arguments.
- Any other mismatch refuses a proof, and says what to verify first, but only once a difference shows that it would cause, and that points at no single host. A length or schedule explains only other learning rates. Other words explain only the state at step 0, and the values or rates of a start's first step.
- Retention keeps the checkpoint at which the settings changed, until it is proved.

A changed script is still refused at once. That refusal now says what to verify first as well.

**Test.** `tests/torch/test_verify_arguments.py`, `tests/torch/test_proofs_of_other_starts.py` and `tests/frameworks/test_lightning_proofs.py`.

**Cost.** A hash of a few numbers in each update, and one more checkpoint for each change. A verifier with other settings only refuses a real fault that looks like their effect. One with the run's own withdraws it.

## Rejected

| option | why not |
|---|---|
| Refuse any mismatch before the first step | A verifier should turn off its loggers and uploads, and lacks a restart's path |
| Excuse any difference on all ranks if the words differ | Such a verifier would never withdraw a wrong sum |
| Start the verifier with the run's own words | They may hold a secret, and whoever can write the folder would choose them |

**What is left.** A word that first matters later in a start, or in a proof from a copy, withdraws. The message then says that the arguments differ.
