"""Chooses the checkpoint that a job goes on from, and has it go on as if it had never stopped.

0. joining.py: the ranks meet, and learn which run this is.
1. choosing.py: which checkpoint. relaunch.py tells a scheduler's retry from a new experiment.
2. vetting.py says whether a checkpoint may be used, and asking.py asks the service.
3. generators.py keeps a framework's random state, and buckets.py DDP's rounding. first_batch.py,
   data_position.py and drawing_ahead.py see that the data go on where they were.
"""
