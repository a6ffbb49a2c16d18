# Leads after 0.4.0

Each was seen or reasoned, and not followed up.

## Fixes left to try

- **Following values through the script's source** is a list of cases. Each of a review's three trials found new ways past it, so expect more. Keeping the doubt for every value that is read would be sound, but no job that evaluates could then be cleared.

## Seen once

- A verifier's rank died in `test_a_moved_runs_proved_steps_put_no_heir_in_doubt_though_a_new_doubt_counts`, under a load of over 100. Its folder was deleted before the cause was known. It then passed 20 times.
- One of 120 trials of `make recall` crashed or hung.
- In the recovery campaign's TorchTitan case 6014, h1 erred in a `cat`, and the verifier listed only h0 as a suspect. The error probably lay in h0's shard of the sum. A suspect of verifiers alone fails no `check`, and reaches no hook.

## Reasoned

- A job with tiny steps that is killed two steps after a save can lose that save, which is still in the background. Where a save in place is quick, the background gains nothing.
- On a store, every rank reads its own range of one `.metadata` at each save, and each Lightning rank downloads the whole file. No job of more than a few ranks has run on one.
- A write to a store that has timed out could land after a newer one to the same name.
- `on_error="repair"` stops the job while its store is away, since a repair begins a new attempt.
- A copied folder whose original is out of reach counts as moved.
- Lost halts, the rule for step 0, and Python's `record/marks.py` still decide outside `usable.Decide`.
- [The review for 0.4.0](independent-review-for-0.4.0.md) has three more.
