# Weights that went through a distributed checkpoint escaped their doubt

**Who found it.** Independent reviews of saves, of field use and of the operator's tools.

**How it showed.** A model that `torch.distributed.checkpoint.save` had written got no mark, and `exports` exited with 0. So it did for a model that an earlier release had exported.
A new run that read a doubtful checkpoint with `torch.distributed.checkpoint.load` was `screened`, and could be proved.

**Cause.** Only `torch.save`, safetensors and `save_pretrained` were followed, and `exports` took an empty list for good news.

**Fix.** No list of savers is complete, so `exports` fails while the run has an open doubt or a halt, whatever it has listed.
Distributed saves and loads are followed where all their public forms meet. Such a load fills tensors in place, so its folder counts as an origin of the job, whichever tensors it filled.
A saved folder is known by its `.metadata`, which has a random id. Hashing the shards, as for other exports, would hold a 70B job up for minutes at each save.

**Left.** Other files are still matched to models by their tensors' shapes. An asynchronous save in another process is not seen. Once a job has left doubtful steps behind, `exports` passes, though a model of those steps may be unlisted.

**Tests.** `tests/torch/test_sharded_exports.py`, and `TestExportsDoesNotPassARunInDoubtThoughItKnowsNone`.

**Cost.** Reading another run's distributed checkpoint, even a teacher's, passes its doubt on. An import replaces two more of PyTorch's functions.
