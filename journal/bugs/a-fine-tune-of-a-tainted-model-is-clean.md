# A fine-tune of a tainted run's final model was `clean`

**How it showed.** An independent review of a newcomer's use of `Trainer` began a run from the output folder of one that had applied a wrong step. It was proved and recommended.

**Cause.** `save_model` writes no manifest, and weights without one were taken as given.

**Fix.** Weights that are saved without a certificate, by any audited model's `save_pretrained` or by Lightning, DeepSpeed or TorchTitan, get a note of their lineage. A job that loads them inherits from the best checkpoint with the same digests, or else from the note, which is never `clean`. Older runs have no note, and are matched through the folder beside them. A verifier matches in the same way, so a script no longer has to load the clean copy, which lacks `config.json`.

**Test.** `tests/torch/test_exports.py`.

**Cost.** Rank 0 hashes such weights as they are saved and as they are loaded. What a script writes by `torch.save` is still taken as given.
