# Weights that a script saved with `torch.save` lost their run's taint

**How it showed.** An independent review of the PyTorch fixes left it as a lead. A job that loaded a tainted run's `state_dict` earned `screened`.

**Cause.** Only frameworks' ways to save left a note, and only their ways to load looked for one.

**Fix.** `torch.save` and safetensors' `save_file` leave a note if the file has tensors of the audited model's shapes. `load_state_dict` makes a file the model's source if its tensors came from there, or have the shapes of the last file read, as cast copies do. One file of a checkpoint counts as that checkpoint.

A note beside the file was rejected: scripts list and prune their folders, and rename what they save. So was one inside it, which changes the user's bytes. It lies in the run's folder under the file's size and digest, and an extended attribute or nearness leads there. A file that is copied far away without its attributes, and weights that are copied in by hand, are still taken as given.

**Test.** `tests/torch/test_bare_files.py`.

**Cost.** The rank that saves such a file hashes it. A run that begins from it cannot be proved until its note is deleted, as for other exports that no checkpoint holds.

**Since.** An independent review of this fix found two regressions. The wrappers could not be pickled, as `pool.map(torch.load, files)` needs. And a fine-tuning of a proved run's file could not be proved. Such a file is now taken as given once a proof covers the steps that led to it. Both have tests in that file.
