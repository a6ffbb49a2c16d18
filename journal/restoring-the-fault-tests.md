# Restoring the fault tests

**The problem.** When a fault test fails, the system is to be fixed. An independent review of 9d861bf found that we had often
changed the test instead. Worst, CI's drills only warned of an unnamed chip or a wrong exit code, so CI could not fail promise 3.

**The decision.** Every test has the form that it had at 8223030, or that it was first written in, and is equally strict in CI and in the long run.

| Option for tests that run by the clock | Why not |
|---|---|
| Warn in CI and wait longer, [as we did](one-test-tree.md) | A test that cannot fail shows nothing |
| Let a drill wait until its spools are empty | A late verdict is what `drain_s` is there to catch |
| **Run less at once** | Chosen. `make` starts one test for every three cores, and runs a test that is marked `alone` by itself |

## What failed once the tests were back

| Test | Cause | Fix |
|---|---|---|
| A chip that errs alike from step 1 | A sample of one call in eight missed it for one key in twelve | All of step 1 is sampled |
| Wrong fingerprints that repeat; `misprints` at 1 in 2; `sampled-update-and-misprints` | A fingerprint was taken again with the same instructions, so the same error looked like a wrong value | Each retry takes another width of vector and scales its result, until two agree |
| The same, for some keys | A sampled call's wrong fingerprint looked like a wrong value to its auditor | A sample's outputs are fingerprinted again |
| The same, in 2 of 18 runs | Retries put every error right, so the chip was never named | An error that is put right in a new tensor raises an alarm. 28 of 28 runs then passed |
| `test_verify` with bit 0; `VerifierSumsWronglyOnceInUpdate` | A verifier went on after its own sum failed, if the state came out right | It stops, and records nothing |
| A restored folder, on new hosts | The attempt took a lost one's number, and with it its taints | Rank 0 asks the service for the newest number, for 1 s at most |

**A wrong guess.** We let every sample's replay do without retries, so that an auditor's own errors would show. The rerun that proves an
error harmless then had a dispute too, and a sound step was tainted. Only an update's sample does without them.

## What still fails

- **`make chaos` on 8 cores of a busy machine.** We stopped it after 6 drills on 5 nodes had missed their recovery times: `clean` took 37 to 133 s to move,
  where 20 are allowed. No promise broke. The cores were full, and the drill's own process, which plays the network and the disks, stood still for seconds.
  With three drills at once on the same cores, seeds 4 to 9, which include five of those, took 7.0 s at most. It [failed so at 8223030 too](independent-review-of-outside-faults.md).
- **Llama drill 8000,** one of the six from seed 1,000 up that we ran. A named chip errs as an auditor, so its later checkpoints are withdrawn, though they are sound.

## What is not as it was

| Test | Difference | Why |
|---|---|---|
| A defect that always repeats, from step 1, with no screen | A strict xfail. A second test demands the refusal that points at the chip | A missed name: that kernel has never matched another host's |
| `misprints` | The job is told to `continue`, and must also end `screened` | The chip is now named for its wrong fingerprints, and by default that stops a job |
| Two replays for the auditor of a sharded update | The auditor errs in every replay, not in one | A replay is now one call, so a single error never reaches the update |
| Flips that only `verify` should find | They repeat, or strike a verifier's second sum | A one-off is now caught at once, and the test would not reach `verify` |
