"""Proves a checkpoint, by running its steps again on other machines.

1. proof.py: compares each step with the run's step log.
2. framework_proof.py: what a framework's job needs besides.
3. isolation.py: sets a verifier apart from its run, before its script can write anything.
4. stretches.py: splits a run where it changed its number of ranks or its set-up.
5. phases.py: a script that trains several times.
"""
