"""The peer shadow: a chip on another host redoes every call, which earns `clean`.

tape.py is the audited chip's side, mirror.py is its peer's, and step.py joins them into a step.
docs/clean.md has the argument.
"""
