"""The self-check, or "screen": how a chip notices by itself that it computed a wrong number.

A dispatch mode sees every *call*, which is one operator or compiled kernel. It checks a matrix
product with a checksum, and runs any other call twice. It fingerprints each tensor when that is
written, and again whenever it is read. A failed check only raises an alarm: replays on other hosts
decide who was wrong. docs/screen.md has the method. To read the code:

1. levels.py: how much is checked.
2. calls.py, checker.py and execution.py: what a call is, the dispatch mode, and one call's check.
3. fingerprint.py and memory.py: fingerprints, and tracking them for each storage.
4. log.py and evidence.py: the record of a step's calls, and a call packed up for a replay.
5. products/: checksums of matrix products.
6. collectives.py and sums.py: checks of what ranks send to each other.
7. compiled.py: reaching the kernels of `torch.compile`.

copying.py and splitting.py only make checks cheaper. kernels.py has the GPU's kernels.
"""
