"""The peer mode, in which a chip on another host redoes every call. It earns the grade `clean`.

Each chip is *audited* by one other, its *peer*. The audited chip writes all its calls on a *tape*,
and the peer plays that tape on its own copies of the tensors. Integer products are only checked and
not redone, which makes this affordable for int8 models. docs/clean.md has the argument.

1. step.py: how the two sides fit into a step.
2. recorder.py and tape.py: the audited chip's side, which sees each call and writes it down.
3. mirror.py: the peer's side. buffers.py keeps the memory that both sides use in every step.
4. relays.py: finding a chip that damages messages.
"""
