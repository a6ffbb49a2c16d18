"""Replays one chip's logged steps on other chips, for `replayaudit look-back`.

A replayer is the job's own script, in one process. It only reports what it got. The command decides
what follows from that. To read the code:

1. posing.py: the process takes the chip's rank, in groups that have no peers. If a replica has
   several ranks, so many processes make a team (team.py), and only the groups within it are real.
2. replayer.py: stands in for the script's audit, and takes over once it has seen one step.
3. tasks.py: takes stretches of steps from the command, and reports on each step.
4. reading.py: gets a step from the log (../history), and checks it. setting.py puts it in place.
   read_ahead.py hides the delay of the storage.
5. repeating.py runs it, and answering.py answers its collectives. updating.py repeats its update.
6. beyond_the_log.py: finds what it read or left that the log lacks, and so keeps the doubt.
"""
