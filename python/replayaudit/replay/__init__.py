"""Finds out which chip was wrong, by replaying disputed work on other hosts.

A *claim* is one chip's result for one piece of work. A *case* is all the claims about one piece of
disputed work, and a *witness* is a chip that replays it. An *inquest* decides all the cases of one
step.

1. ruling.py: the rule that says which claims of a case are right and which are wrong.
2. witnesses.py: chooses witnesses and collects their replays.
3. inquest.py: the parts of an inquest that both kinds of job share.
4. links.py and messages.py: for a message that was damaged on its way, find out which end did it.
5. sampling.py: chooses the work that is replayed as a spot check, without any alarm.
"""
