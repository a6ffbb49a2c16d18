# A write that moves no version stops a job which waits in the next step

**How it showed.** A job knew by a barrier that its last step's broadcast was over, wrote the buffer, and then called `wait`. It was stopped if the buffer was an inference tensor, or a fused optimizer wrote it.

**Found by** an independent tester who attacked the check of collectives that the next step waits for, which caused it.

**Cause.** That check leaves out a result whose version has changed, and neither write changes one.

**Fix.** An inference tensor is not checked so late.

**Still open** for a fused optimizer, as for `.data` and NumPy. Nothing was tried for it: the audit would have to see every such write, also between steps, where it watches no operator. Undoing the check would let a damaged collective into a checkpoint, which is worse than a stop.

**Test.** `test_nor_if_that_buffer_is_an_inference_tensor` in `tests/torch/test_differences.py`. `test_nor_if_a_fused_optimizer_wrote_it` is expected to fail.

**Cost.** Damage to such a tensor goes unseen, as it did before. Certificates say that a message was unchecked.
