# Three fault tests that the screen does not pass in their strict form

**These bugs are open.** Each strict form is an expected failure.

| Test | What happens, and why |
|---|---|
| `test_a_bit_that_flips_on_its_way_into_a_sum_names_its_chip` in `tests/torch/test_llama.py` | At the default share the lowest bit of a summand may flip unseen. It is far within the tolerance of the check of sums, and a collective is no call that two other hosts could replay. |
| `test_such_wrong_prints_make_no_other_chip_a_suspect`, there too | A wrong fingerprint of a message does not show whether its sender or its receiver erred, so the whole group is suspected. |
| `test_any_flip_of_the_rounded_result_is_caught[c]` in `tests/torch/test_products.py` | A CPU rounds and checks a product in one pass, so the check does not read the rounded result again. |

No fix was tried for these.
