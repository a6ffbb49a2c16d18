# One test tree

The short run's warnings and longer waits, described here, were a mistake. [They are gone](restoring-the-fault-tests.md), and so are the expected failures.

**The problem.** Tests lay in five roots. The independent reviews had left 4,600 lines of scripts in `review/`, which found most
of our real bugs and which CI never ran. Five of them worked by patching a sixth, and two more by changing another's globals.
Nobody noticed when one began to fail: three had, and two more cases were left out of their make target.

**The decision.** One tree, [`tests/`](../tests/README.md), with the reviews' cases as plain pytest tests in `tests/adversarial`.
What the scripts patched is now an argument: a `Trial` and the limits that excuse it, a list of shapes, a `Campaign`.
Five make targets became two.

| Option | Why not |
|---|---|
| Keep the scripts, and call them from pytest | One failure hides the rest, nothing can be picked by name, and the patching stays |
| Run all of it in CI | Hours. A drill also runs by the clock, so it would fail on a busy machine |
| Stretch the time limits in CI | That changes the tests, and a machine can always be busier |
| **A short run and a long one** | Chosen. The long run keeps every limit. The short one leaves out what is timed, and fails a drill only for a wrong answer |

## Every case is kept

"Before" is what the make targets ran. Every seed draws the same job and faults as before: we compared the old and the new
generators' output for all seeds of the long run.

| Before | Cases | Now, in `tests/adversarial` | Long | CI |
|---|---|---|---|---|
| `scenarios/`, `llama-scenarios/` | 55, 13 | `drills/test_scenarios.py` | 55, 13 | 55, 13 |
| `draw`, `combine`, `pile`, `messages` | 60, 30, 20, 30 | `drills/test_drawn_scenarios.py` | 60, 30, 20, 30 | 4, 3, 2, 3 |
| `llamas` | by hand | the same | 10 | 0 |
| `matrix` | 18 | `drills/test_model_matrix.py` | 18 | 9 |
| `fuzz`, `crowds`, `copies`, `misreads`, `storms` | 500, 120, 80, 120, 60 | `threaded/test_lost_peers.py` | 500, 120, 80, 120, 60 | 40, 10, 10, 10, 3 |
| `restarts`, `framed` | 150, 4 | `threaded/test_restarts.py` | 150, 4 | 20, 4 |
| `sweep`, `wide` | 100, 9 | `threaded/test_kernel_shapes.py` | 100, 9 | 25, 3 |
| `mistakes` | 22, and 2 left out | `operations/test_mistakes.py` | 26 | 14 |
| `repairs`, `seats` | 8, 1 | `operations/test_chip_repairs.py`, `test_membership.py` | 8, 1 | 0 |
| `torch_jobs` | 211 | `pytorch/test_cases.py` | 211 | 211 |
| `product_edges` | 654 checks | `pytorch/test_product_edges.py` | 654 | 654 |
| `product_scales` | 288 products | `pytorch/test_product_scales.py` | 288 | 288 |
| `odd_scripts` | 34 | `pytorch/test_odd_scripts.py` | 34 | 34 |
| `operators` | 822, and large tensors by hand | `pytorch/test_operators.py` | 822, 201 | 0 |
| `lowest_bits` | 12 | `pytorch/test_lowest_bits.py` | 12 | 12 |
| `wrong_prints` | 3, by hand | `pytorch/test_wrong_fingerprints.py` | 3, with 3 keys | the same |
| `strikes` | by hand | `pytorch/test_memory_damage.py` | 54 jobs | 0 |

## What changed in the tests

- **Keys are fixed.** A run draws its samples from a random key, so a "seeded" test was not repeatable. The threaded jobs and the PyTorch
  cases now get a key from their seed. Which thread is cut off still depends on the scheduler, and a drill on the clock.
- **Waiting for evidence.** The threaded tests waited 10 s in all, or 3 s without progress. In CI both wait for 10 s without progress,
  and their 60 s for a hang covers each start of a job, and not the waiting too. The long run has the old limits.
- **Tighter: damaged keys.** Any "clean ends too early" was excused. Now `clean` must reach the last checkpoint before the damage.
- **Tighter: a link's case cut short.** The excuse followed from the scenario alone. Now the record must show the job killed after the second fault.
- **Tighter: odd products.** Any product could pass by being run twice. Now only 32 named kinds of the 48 may.
- **Tighter: a repeated wrong fingerprint.** One test allowed a refusal or a verdict, and asked for no grade. A review had said that it
  could not be tightened, since the key decides. With fixed keys it is two tests, each with one outcome and its grades.
  The old test stays too.
- **Restored: another host's credential,** valid but wrong. A job refuses it even while the service is away, so the test gives it to agents that
  are started by hand, and it is the service that must refuse.
- `Service.grades` gave the oldest of several checkpoints at one path, and now gives the newest.

## What an independent check found

It compared the new tree with the old tests. We had said that the long run kept every limit, and it did not.

| Finding | Now |
|---|---|
| `test_wrong_fingerprints.py` ended at its first expected miss, so up to 8 of its 9 jobs never ran. They could have hidden a healthy chip named | It runs all 9 and lists the misses. Any other chip named fails it. 7 of the 9 miss, and none names a healthy chip |
| Splitting the test of a repeated wrong fingerprint lost two cases: named under `tp` with repair, and refused under `fsdp` | The old test is back, with 3 keys |
| The threaded tests' limits had been loosened in the long run too | There they are the old ones: 60 s for a whole seed, 3 s without progress for restarts, and 10 s in all for lost peers |
| `test_product_scales.py` had come to use one thread | It uses PyTorch's default again |
| Without `unshare`, the tests with a full disk were skipped | The long run fails |
| Tests of operations rested on sleeps and waits of 3 to 30 s, which a busy machine could miss | In CI they wait up to 300 s for their condition. The long run keeps the old limits. The refusal of another authority's credential is `timed`, since a job waits only 1 s for a node; CI tests that of another host's |
| Some Llama tests, and those of a peer, drew random keys | They use the key of seed 0 |
| CI's drills would pass if nobody were ever named, or if the drill exited 1 | **Still so**; only the long run fails for these |

The check proposed to excuse those two only if the job did not finish. But a drill reads its final answers `drain_s` after the job
ends, as little as 2 s, whether or not the agents have delivered everything. On a busy machine, a job that finished can so lack a
verdict that is on its way. The drill should first wait until the spools are empty. Until then, it is the threaded tests, the tests of
operations and `make test` that fail CI for a chip that goes unnamed.

## What failed

| Case | Cause | Now |
|---|---|---|
| A resized `out=` | The evidence had the tensor's shape after the call, and the work's number its shape before | Fixed |
| `SchedulesAndAverageOfShards`, in the first run of the new tree | A recent cache was an attribute of the device mesh, so it was pickled with a sharded `extra`, and the job was refused | Fixed. `make test` had not noticed |
| Spools and folder on one full disk | The claims of a one-off fault had nowhere to go | Fixed: each host sets eight files aside, and overwrites one for a claim. Deleting them would hand the space to whoever fills the disk |
| `sampled-update-and-misprints` | Fingerprints that are wrong anew each time withhold sound checkpoints | Strict xfail |
| A repeated wrong fingerprint from step 3 | It looks like an input that changed in memory, whose right values are gone, so nobody is named. Or the chip is named, but the job stops and is not repaired | Strict xfail |
| A restored folder, on new hosts | Nothing that they can see says which attempt numbers were used | Strict xfail. The library would have to ask the service before it trains |
| A repeated fault in a product of constant or extreme operands | Working out every element in float64 would take minutes at a real width | Strict xfail |

**A wrong guess.** One seed of `misreads` failed after the move, and we blamed the fixed key. It was the new harness: all tests
now share a service, two families both called a run `run-3`, and the stand-in's chips get their serials from that name. So
chips that one test had got named were no witnesses in the other.

## A test that failed by chance

`test_a_chip_that_errs_alike_from_step_1…` failed once in a fresh clone. It needs step 1's sample, of one call in eight, to meet a fault that only a replay can see,
and 2 of 24 keys miss it. The screen does not promise that, so the test was wrong. It now samples every call. An independent check found that looser, so a second test keeps the usual
sample, with three keys whose outcomes are pinned. We also tried one fixed key for all such jobs, and took that back on the same check's advice: it would end their variety.
