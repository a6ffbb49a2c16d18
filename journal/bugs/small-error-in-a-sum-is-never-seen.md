# A small error in a sum was never seen

**How it showed.** Under DDP, a chip that always flipped a low bit of its all-reduces passed every sample. So did an erratic one in a job with one replica.
Between samples any small error in a summand or a sum was applied, and `resume` recommended the checkpoints after it.

**Cause.** A sum was checked only against a bound on rounding, and a lone replica's second run was never compared with its first.

**Fix.** No checksum can follow a sum's rounding, which is not linear and whose order the library hides. So [each sum has a twin](../../docs/screen.md#sums-over-ranks) on negated copies,
which must cancel it exactly. The negation gives other bits to a fault that repeats for the same input. Each step also tries a short sum whose result is known,
and each sample one of every shape. A functional sum's input is compared with the copy that it sends. A lone replica compares a second run.

**What is left.**

- **Open:** no chip is named for this. A collective is no call that two other hosts can replay, and a chip's two readings of its own summand are one comparison. It is the only suspect if its summand changed, and otherwise its group are. `test_a_bit_that_flips_on_its_way_into_a_sum_names_its_chip` is a strict expected failure. The same argument holds for [damage at rest to a shard](hidden-write-gets-a-healthy-chip-named.md).
- **Open:** an error that ignores the sign and strikes only one particular sum waits for a sample, or for `verify` if it also depends on the values. A change of sign or of scale is all that keeps a sum's rounding, and neither changes a mantissa, so every twin has that error too. `test_nor_is_one_that_repeats_in_just_one_sum_between_samples` is a strict expected failure.
- A `report_only` job has no twins. Its audit may stop on one rank, whose next sum would then meet a peer's twin and spoil the job.

**Test.** `test_no_small_error_in_a_sum_is_applied` and its neighbours in `tests/torch/test_differences.py`; `test_a_bit_that_flips_on_its_way_into_a_sum_is_not_applied_and_shows_its_chip` and
`test_the_lowest_bits_of_a_sum_are_not_applied` in `tests/torch/test_llama.py`; the story `small_error_in_a_sum`.

**Cost.** Twice the traffic of sums, a copy of each buffer while it is on its way, and a short sum for each group and type in each step. A sample repeats each shape of sum once, and a lone replica's has one more run.

**Since then** [only a clean checkpoint is recommended](../only-clean-is-recommended.md), so an error that repeats in one sum between samples is still applied, but never recommended or proved (`tests/torch/test_unproved.py`).
