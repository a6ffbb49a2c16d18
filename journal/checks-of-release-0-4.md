# The long checks of release 0.4

## A test that depended on the tests before it

CI failed in the test that lists PyTorch's operators, which had passed here. Inductor registers `quack_symmetric_mm` when it first compiles, so the list depended on which tests a process had been dealt.
The test now imports Inductor in a process of its own. The operator is listed as unwatched. Inductor uses it for large products of a matrix with its transpose, on Blackwell GPUs.

To find others of the kind, we ran the short tests of `make test-python` in one process, forwards and then backwards, so that each ran both before and after every other.
Tests that start ranks or Python were made to fail at that point. Each way, 3,015 passed, and none failed for another reason. The frameworks' and the adversarial tests were not covered.

## CI needs the whole machine

`.ci/run` keeps 32 cores about 80% busy for 31 minutes, so another order of tests cannot bring it far under 25. That needs less work.
We once ran it beside the campaign below, which took a third of the cores at a higher priority. Four long tests passed their limit of 180 s, and we stopped it.

## The campaign does not finish

`make campaign` makes over 17,000 runs on one service, and names a chip in most. It took 45 minutes in 0.3.0.
Now it reached run 4,200 in 20 minutes, and had slowed to under two runs a second. The service took five cores, twice as much as the jobs. We stopped it, so it gave no verdict.

One dump of the service's goroutines shows the likely cause. A run's standings are cached by the fleet's version, which every naming changes.
Sweeps and watchers ask for them for ten minutes after a run's last use, and each derivation reads the fleet's verdicts.
Not tried: a version for each run, which changes only when one of its own chips or origins is concerned. A mistake there would keep a doubt from a run, so it needs the simulation behind it.

## Healthy jobs

All 300 of `make healthy-jobs` kept their bits and named nobody.
