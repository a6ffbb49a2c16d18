"""How the ranks of a PyTorch job replay each other's calls, to find out which chip was wrong.

1. witness.py: offers a call with its inputs, and replays the calls of other ranks.
2. disputes.py: the inquest, and the rule for when a wrong result counts against a chip.
3. replicas.py: the vote among ranks that should hold the same state.
4. rerun.py and batch.py: running a whole step's gradient again, on the same ranks.
5. step_log.py and verify.py: a record of every step, and proving it later on other machines.
6. bundle.py: saving a faulty call as a reproducer for the chip's vendor.
"""
