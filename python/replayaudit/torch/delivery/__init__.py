"""Turns a certified checkpoint into the files of a model, for `replayaudit deliver`.

That command chooses the checkpoint, checks its files against their certificate, and writes the
model's. sources.py finds the weights in each kind of checkpoint, and writing.py writes them and
reads them back.
"""
