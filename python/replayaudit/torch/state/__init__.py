"""Finds a job's training state: all that a restart needs.

1. training.py: the state that this rank holds. optimizers.py, layouts.py, gathered.py and
   wrappers.py find its less obvious parts, and loop_variables.py lets a script add its own.
2. objects.py: fingerprints of values that are not tensors.
3. formats.py and arrays.py: reading saved state without trusting a pickle.
"""
