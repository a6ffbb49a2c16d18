"""A second fault injector, which flips bits in a running worker from outside.

It shares no code with the stand-in's injector and knows nothing about the self-check: it finds its
targets by reading the worker's heap, and judges the audit by public commands and checkpoint files.
"""

import os

# Workers are forked from this process, and a worker gets one core.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
