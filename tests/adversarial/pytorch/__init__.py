"""Odd but sound PyTorch scripts, and faults that our own injector does not make."""
