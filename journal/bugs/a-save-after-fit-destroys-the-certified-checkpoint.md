# A save after Lightning's `fit` destroyed the certified checkpoint

**How it showed.** In an independent review, a script called `trainer.save_checkpoint` after `fit`, with the name of the last checkpoint. `resume` then had nothing to offer.

**Cause.** The audit wrapped that method only during `fit`.

**Fix.** A good checkpoint of that name is moved aside first, as for any other save that gets no grade.

**Test.** `tests/frameworks/test_lightning.py::test_a_save_after_fit_leaves_the_certified_checkpoint_of_that_name`

**Cost.** One more checkpoint on disk. Such a save raises `TimeoutError` if too few hosts come to it within a minute.
