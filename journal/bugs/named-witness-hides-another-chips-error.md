# A named witness hid another chip's error

**How it showed.** Under `repair`, a named chip was the witness of a wrong step. Its dissent was ignored, and the step was recommended.

**Cause.** The sample dropped that dissent, and asked nobody else.

**Fix.** Any dissent begins an inquest. There a named witness is left out only if another was heard.

**Test.** `test_a_named_witness_hides_no_other_chips_error` in `tests/torch/test_differences.py`.

**Cost.** An inquest in each sample in which a named chip errs as a witness.
