"""The stand-in trainer. See docs/standin.md."""

import os

# A worker stands for one chip and gets one core. The BLAS reads this when NumPy is first imported.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
