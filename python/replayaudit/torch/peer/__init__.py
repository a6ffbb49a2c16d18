"""The peer shadow: a chip on another host redoes every call, which earns `clean`.

On the audited chip, recorder.py sees each call and tape.py writes it down. On the peer, mirror.py
plays that tape. step.py joins the two sides into a step. docs/clean.md has the argument.
"""
