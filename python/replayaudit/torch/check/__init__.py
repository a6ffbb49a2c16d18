"""The alarms: how a step shows by itself that a chip may have computed a wrong number.

An alarm decides nothing, so a false one costs only time. levels.py says which are on.

1. products/: checksums of matrix products. ../record/recorder.py applies them.
2. recomputation.py: activation checkpointing runs the forward pass twice, and the two must agree.
3. outliers.py: a gradient that is far larger than usual has its step sampled.
4. exchange.py and sums.py: messages arrive as they left, and sums over ranks add up.
5. held.py and update.py: the state does not change at rest, and a shard's update is done twice.

fingerprint.py hashes tensors, and kernels.py has the GPU's kernels.
"""
