# A message is checked when the job waits for it

**The problem.** [What a tally left out](bugs/an-unfinished-collective-hides-wrong-messages.md) was tallied for one more step, and a single message only within its own step, and not on its first use. Damage to the rest was applied.

**Why it had stayed open.** A receive may be begun for a send of a later step, or before the audit began, so messages cannot be numbered. A late tally set a step's sends against its receives, and a healthy ring failed that.

| option | result |
|---|---|
| Keep exchanges until they are awaited | It mends collectives, and not single messages |
| Let a first use fail, as a refusal | It catches the damage, and refuses the healthy ring of `test_also_if_the_gradient_waits_for_nothing` |
| Learn which sends and receives pair up | `ring_that_passes_a_flag` pairs up by chance until step 4 |
| **Look up what a receive got among the recent sends to that rank** | Chosen. It catches the damage, passes all four rings, and replaces three special cases |

Each send answers for one receive, so a buffer that still holds an older message does not pass. Sends after the optimizer's step are fingerprinted for this. Those outside any step are not, so a mismatch on a channel that has never matched is a refusal, without suspects.

An exchange is kept for at most 8 more steps. To refuse all that is left then would end jobs that never wait for a broadcast, or never use a functional collective's result. So what has finished by itself is checked, and only the rest is refused.

**What is left.** A job that reads a result without waiting has used it before the check. One that writes it first leaves nothing to check. Certificates say so, as they do for whatever is unfinished at a checkpoint. Two late messages that swap places on one channel pass.

**Cost.** Nothing in a step that leaves nothing unfinished. Otherwise one round in each step while anything is kept, one more if a late receive has arrived, and a tally for each exchange in which a collective has. An unawaited result's buffer is held for up to 8 steps, where it was 1.

**Tests.** `tests/torch/test_unfinished.py`.
