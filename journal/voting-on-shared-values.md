# Voting on shared values, and proving step 0

## The problem

An independent review of 9d861bf corrupted one rank's `GradScaler` scale, and then its tensor learning rate. The next checkpoint was certified and recommended.
Under DDP every restart from it then suspected whichever healthy host took that rank. Under FSDP2 nothing noticed. The ranks voted only on weights and moments.

`tests/torch/test_shared_values.py` has 20 such jobs, and all fail at 9d861bf. Two more are healthy, and hold what must raise no alarm.

## Which values are shared?

Nothing in PyTorch says. We weighed these rules against the jobs in the tests, and built only the last.

| rule | why not |
|---|---|
| A list: scalers and learning rates | It misses a token count, or an average's counter |
| All of `extra`, unless the user says otherwise | Every job with a data loader in `extra` would stop |
| Whatever was alike at the start | A rank's own token count starts at 0 too |
| The same, if only one host then differs | That is just how a best loss looks, if only rank 0 keeps it. A running peak moves on one rank first |
| **What steers the update, and whatever has once changed alike on all ranks** | Chosen. It cannot vouch for a constant in `extra`, so `shared_by_ranks` lets the user say |

Data loaders are left out: their positions move alike until the shortest shard begins again. So are the model's buffers, which a forward pass writes from the rank's own data.
A loader that cannot be iterated, and does that, stops the job once, with a message that says what to set.

**A vote on the values in the checkpoint is not enough.** Under FSDP2 a wrong rate spoils one shard, and the scheduler then replaces the rate. So each rank keeps a running hash of the settings of every
update, and that is voted on too. It sends nothing in a step.

## The copies

With the peer gone, the test that damages a live job's memory was turned on the screen. In one of its first 16 jobs, a screened checkpoint differed from the fault-free one. That run's files were lost, and 24 more jobs did not show it again.
But the peer had checked something that the screen never did: a checkpoint holds *copies* of the buffers and `extra`, and only the originals are watched. A chip with a wrong `clone` got such a copy certified every time.
The originals are now fingerprinted as they are copied, and the pickle must read back with those fingerprints.

## Step 0

`verify` loaded checkpoint 0, and so proved a run whose RoPE table, initial weights or first running mean were computed wrongly at start-up.
It now keeps the state that its own script built, compares it with the run's, and takes only the random state from the checkpoint. An unseeded script can therefore not be proved.
If the two differ, either side may be wrong and there is no call to replay, so nothing is recorded.

`tests/torch/test_verify_whole_script.py` puts one wrong operator in each of nine places, among them the six that [the peer](removing-the-peer.md) passed. At 9d861bf `verify` proved three of the nine, all at start-up. Now it proves none.

## The guess no longer blames

An independent review gave one rank a data file that was one batch shorter. Its reader was no iterable, so its offset counted as shared: the job stopped, its host failed `check`, and nothing was on offer. With large files that comes days into a run.

| option | result |
|---|---|
| Know readers by more names, such as `next_batch` | Not built. The next reader has another, and a plain count of rows has none |
| Withhold the checkpoint, but suspect nobody | Not built. A healthy job would never be certified again |
| **Only a declared value counts. Any other warns once, and is then each rank's own** | Chosen. An undeclared token count that rots on one rank now reaches a `screened` checkpoint, and only `verify` finds it |

An independent review then got a wrong `AveragedModel` offered, which bf99e795 had stopped. Its weights follow from the model's alone, so once they have changed alike they count as declared.

We then looked for other guesses that end in blame.

| guess | now |
|---|---|
| A tensor of `extra` with a shard's shape is an average of weights, so the numbers in its update must be alike | Only a DTensor, a second module's, or a declared one. Without the modules, `test_verify_whole_script.py` saved an average with a wrong count |
| Any name with `scaler` or `scheduler` in a framework's state is shared, such as an `upscaler`'s buffer or a data scheduler's offset | Only that word, at the top level or in an optimizer |
| A framework's `ReduceLROnPlateau` has the same best loss on all ranks | Not declared, as in `extra`. The rate that it sets still is |
| A host's number that scales a gradient or a weight is the same on all ranks | Kept. It changes the one model that all ranks train, and a wrong one is a known fault of hosts |
| Weights that tensor parallelism leaves alone, and that start equal, are copies | Kept. No checkpoint holds one model if they drift |
