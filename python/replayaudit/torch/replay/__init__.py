"""How ranks replay each other's work, to find out which chip was wrong.

To read the code:

1. runner.py: runs a step's gradient, on this rank's batch or on another replica's. pairing.py says
   whose. rerun.py, batch.py, script.py, walk.py and reach.py make sure that a replay leaves no
   trace, and outside.py finds the jobs in which it would. lockstep.py lets a `report_only` job
   survive an error in a replay, and watchdog.py ends one that stalls.
2. gradients.py: samples a gradient, and acts on what is found. inquest.py is the inquest.
   leads.py looks into runs that differ only in what they leave besides gradients.
3. disputes.py and witness.py: the inquest into a single call, which any chip can replay.
4. updates.py and replicas.py: the same for an update, and the vote of ranks with the same state.
   threads.py notes whether another thread could have caused an update's error.
5. arguments.py and for_verifiers.py: what lets a verifier start as the run did.
6. bundle.py: saving a faulty call as a reproducer for the chip's vendor.
"""
