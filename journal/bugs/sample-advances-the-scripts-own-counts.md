# A sample advanced counts that the script keeps

**How it showed.** An independent review had the marked function add to a count that only the loop reads, to set a learning rate. Reruns agreed, nothing was said, and the job ended on other bits. The count was in a callable object, a `partial`'s argument, a slot, a class, a NumPy array or a tensor of over 1 MiB. A probe that is trained inside the function was stepped by each replay. A second network's gradients were put back outside DDP's new buckets, and a sparse gradient was not put back at all.

**Cause.** The snapshot did not look there, or passed over what it could not keep.

**Fix.** It follows callable objects, `partial`s, the numbers and tensors that a bound method's other methods name, slots, classes and the script's modules. It watches what it cannot put back: arrays by their bytes, large tensors and other weights by their versions. A step that changed those is not run again. Arrays are never written, since another thread may be filling them.

**Test.** `test_a_sample_adds_to_no_count`, and the last two jobs of `test_it_keeps_its_bits_and_has_no_suspect`, in `tests/torch/test_no_trace.py`.

A container that only those other methods name is [put back once the reruns are over](hidden-state-that-reruns-agree-on.md).

**Cost.** A job that writes such a thing in every step has no samples of its gradient, as its certificates say. Each micro-batch hashes the small arrays that its function names twice.
