# A failed sample left the corrupt rescue checkpoint on offer

**How it showed.** A sample caught a chip that had erred for many steps. The job wrote its rescue, and a host died before the replays. `resume --accept sampled` then gave that rescue, with no doubt.

**Cause.** The doubt travelled only in the case file, which is written after the replays.

**Fix.** The chip that finds the difference reports an *open* doubt before its alarm. Then every host reports it, and the rescue's own report repeats it.
It withdraws all that came after either chip's last passed sample, until the case's own doubts replace it.

**Test.** `test_a_failed_sample_withdraws_though_its_inquest_is_cut_short` in `tests/exact/test_named_chips.py`, and the judge's transcript `failed-sample.txt`.

**Cost.** A new field in reports and in doubts, and one more exchange in the inquest of a sampled step.
