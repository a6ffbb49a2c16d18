"""Saves and restores a PyTorch job's training state, bit for bit.

A checkpoint can be certified only if another host has read its files back, and found the state that
the ranks verified. The modules, in the order to read them:

1. saving.py: the audit's own checkpoints. copies.py decides which rank writes what, shards.py is a
   rank's file, and metadata.py makes them readable by `torch.distributed.checkpoint`.
   staging.py holds a copy while training goes on. resharding.py loads onto other ranks.
2. foreign.py: checkpoints that a framework writes. unread.py lets a restart certify one.
   failures.py acts on a checkpoint of either kind that does not read back.
3. shared.py: the vote, before each checkpoint, on small values such as a learning rate.
4. restart.py: which checkpoint to resume from. buckets.py keeps DDP's rounding across a restart.
   relaunch.py tells a scheduler's restart from a new experiment.
5. weights.py: what a job inherits with another run's weights. loaders.py notes where they are from.
"""
