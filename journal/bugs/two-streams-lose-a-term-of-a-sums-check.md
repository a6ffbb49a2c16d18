# On a GPU, two streams could lose a term of a sum's check

**How it showed.** An independent review read the paths that only CUDA takes. DDP launches a sum on the job's stream, and its result arrives in a callback on another.

**Cause.** Both added to one tensor of buckets. A lock ordered the launches, but the kernels of two streams can run at once, and one term is then lost. A right sum would fail its check, and its ranks become suspects.

**Fix.** Each stream has buckets of its own. They are added up at the tally, when the job has waited for its sums.

**Test.** `tests/torch/test_streams.py`, which stands in for the streams.

**Cost.** 64 KiB for each group and stream.
