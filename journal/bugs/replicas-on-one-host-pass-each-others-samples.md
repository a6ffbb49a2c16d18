# Replicas on one host passed each other's samples

**How it showed.** With a pipeline's stages over the hosts and each stage's replicas on one, a host whose processor got every GELU wrong was never seen, even at `replay_share=1`. Found by an independent review of the PyTorch library.

**Cause.** Pairing only preferred another host, and took a replay on the same one for a passed sample.

**Fix.** If any batch stays on its host, other hosts also replay single calls, as for a lone replica, and certificates say so.

**Test.** `tests/torch/test_failed_samples.py`.

**Cost.** One more run in each sample of such a job.
