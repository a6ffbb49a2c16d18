# Leads after 0.4.0.dev9

Each was seen or reasoned, and not followed up.

## Fixes left to try

- **A turn that was left by `break`** gets a checkpoint if it looks whole, and [some cut turns do](bugs/a-turn-that-is-left-halfway-is-saved.md). Note in the manifest that it was left, and have a restart with steps to do pass over it. `deliver` and `verify` would keep it.
- **Work before the audit begins** is not followed, so a look back clears steps whose data came from it.
- **Following values through the script's source** is a list of cases. Each of a review's three trials found new ways past it, so expect more. Keeping the doubt for every value that is read would be sound, but no job that evaluates could then be cleared.
- **A copy of an export** has no mark.

## Seen once

- A verifier's rank died in `test_nor_for_its_heirs_though_a_new_doubt_counts`, under a load of over 100. Its folder was deleted before the cause was known. It then passed 20 times.
- One of 120 trials of `make recall` crashed or hung.
- In the recovery campaign's TorchTitan case 6014, h1 erred in a `cat`, and the verifier listed only h0 as a suspect. The error probably lay in h0's shard of the sum. A suspect of verifiers alone fails no `check`, and reaches no hook.

## Reasoned

- A job with tiny steps that is killed two steps after a save can lose that save, which is still in the background. Where a save in place is quick, the background gains nothing.
- Under the launcher no update has a ballot, since its hook that refuses unaudited optimizers is no `StepWatcher`. So a replicated update that is wrong twice alike stops the job, but may name nobody. c442906a wrapped that hook.
- A loop on Accelerate with `shuffle=True` and no seedable sampler is refused at a restart after its first epoch, since Accelerate does not save that generator.
- The framework tests' own adapter now reads back in the background, so no kill test strikes an asynchronous save that is read back in place.
