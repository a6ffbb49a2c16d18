# Filling new memory

**Problem.** `torch.use_deterministic_algorithms(True)` also turns on `fill_uninitialized_memory`, which writes NaN into every new buffer. The launcher sets the first, and we ask it of every other job.
Megatron's documents put the filling at about 15% of a step on GPUs. Our benchmark turned it off by hand, so our figures never had a cost that our users did.

| option | result |
|---|---|
| Turn it off | **Not sound.** A healthy job whose frozen layer multiplies eight rows of padding was stopped in step 1, with all three hosts as suspects. Its results never read the padding, but its claim does |
| Turn it off after a first step that shows no NaN | A traced run hashes the outputs of every operator, and some leave a part unwritten. Two witnesses with zeros there could name a healthy chip. By reading; not built |
| Turn it off only inside untraced gradients, after one that showed no NaN in products, attention and messages | Built, and **not sound.** One step of one rank says nothing of the others. A padded short batch in step 4 had a healthy job refused with all hosts as suspects, or its run withdrawn by `verify`. One on a single rank stopped it in step 1, since its witness did not fill |
| **Leave the user's setting** | Chosen |

So users pay for the filling, unless their script turns it off. TorchTitan's may: its source says that the filling races with DeepEP's streams.

Not built: fill in samples and reruns, and excuse a first run that leaves the same gradients. `verify` and a look back compare claims too, and a job without reruns has no second try.
