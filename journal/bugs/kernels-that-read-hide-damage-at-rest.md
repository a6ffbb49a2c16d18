# Kernels that only read a tensor ended its check at rest

**How it showed.** Independent reviews flipped a bit in a weight that a compiled kernel reads, in one that a GPU's checksum reads, in a buffer that DDP broadcasts, and in a large optimizer's moment beside another library's kernel. Each was applied and certified. The first was even rescued, as "not applied".

**Cause.** A held tensor's fingerprint is dropped when anything asks for a writable pointer, and many kernels do so only to read. DDP's broadcast rewrites a buffer even on its source. A large optimizer's state was left to the update, which checks only the inputs of PyTorch's own operators.

**Fix.** A request for a pointer no longer ends the check.

- Weights and optimizer state that lose their flag in a gradient are hashed again at its end. A change on one rank alone, which PyTorch has not counted as a write, is damage. One on several ranks is the script's.
- A gradient may well write a buffer on one rank. So there a first change is damage only if a rerun does not repeat it.
- DDP's source rechecks its buffers before each broadcast, and all ranks hold them again after it.
- An optimizer's tensor is left to the update only if the last one wrote it under watch alone. A custom operator's inputs are rechecked before it runs.
- The GPU's checksums pass Triton an address and a type for a held operand. The kernels are the same.
- A step is not rescued or repaired if its replicas began on different weights.

Putting the flag back after each compiled kernel was the other choice. It would miss other libraries' kernels, and Inductor's own tests of alignment.

**Test.** `tests/torch/test_damage_beside_kernels.py`.

**Cost.** One more hash in each step of whatever such kernels read, and two of DDP's buffers for each broadcast. Such damage has no spare copy to put back, so the job goes back to its last checkpoint. A script that writes a sharded weight through `.data`, after its first step and in one shard only, now makes a suspect where it was refused. Without reruns, damage to a buffer that such a kernel reads is still missed.
