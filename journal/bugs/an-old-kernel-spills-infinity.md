# PyTorch 2.11 spills an infinite operand into another row

**Found by** us, when `make test-oldest` ran on a Xeon with AMX.

**How it showed.** Three cases of `test_odd_but_right_values_raise_no_alarm` raised an alarm. The other 2,115 tests that ran passed.

**Cause.** The alarm was right. With infinity in row 3 of a bfloat16 operand whose rows have 300 values, that release's own `mm` gives NaN in all of row 2. It does not with the value in column 40, with AMX turned off, or in 2.16. So the kernel seems to read on into the next row, and multiply that by zero.

**Fix.** None in the audit. A real job with such a product in every step raises the alarm, its witnesses get the same result, and it trains on. Those three cases demand silence about wrong values, so they are skipped where a plain product shows the spill.

**Test.** tests/torch/test_spilled_values.py runs that job in their place.

**Cost.** Such a step takes a replay.
