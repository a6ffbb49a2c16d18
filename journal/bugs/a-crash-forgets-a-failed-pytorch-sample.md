# A crash in the inquest forgot a PyTorch sample that had failed

**How it showed.** A chip got every GELU wrong, a sample differed, and the chip died in the inquest. The corrupt checkpoints stayed on offer, and a restart ended on wrong weights. Found by an independent review of the PyTorch library.

**Cause.** Nothing was recorded between the sample's tally and the inquest's end.

**Fix.** Several hosts note the open sample in the run's folder at once, for gradients and updates. The note goes when the inquest closes. A rank that saw the difference, and outlives the inquest's failure, also tells the service.

**Test.** `tests/torch/test_failed_samples.py`.

**Cost.** If all ranks are killed at once, `resume` and restarts heed the note, but `status` does not show it. Telling the service first was rejected: nothing takes its open doubt back if the script proves to be the cause.
