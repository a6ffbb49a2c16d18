"""Passes over tensors, on a CPU or a GPU. Nothing here knows of steps or ranks.

1. fingerprint.py: hashes of tensors. tensors.py reads where they lie, and streams.py knows where a
   GPU's checks are running.
2. products/: checksums of matrix products.
3. gpu.py: both of those in Triton.
4. block_sums.py: checksums of sums over ranks. fused.py: an optimizer's kernel, run twice.
5. operator.py and parcel.py: what an operator reads and writes, and exact copies of its arguments.
"""
