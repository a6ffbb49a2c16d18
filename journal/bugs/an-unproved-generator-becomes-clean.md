# A damaged generator passed through a `clean` copy

**How it showed.** An independent review of the restarts' fixes flipped a bit of one rank's generator before a DeepSpeed save. Proving that step and then a later one called wrong weights `clean`. So it was with NumPy's generator under Lightning.

**Cause.** The second proof began from the run's own record of the generators, which the first had not compared.

**Fix.** A comparison would fail every script that leaves an unused generator unseeded. So a clean copy gets the verifier's own states. A job or proof that begins there takes the run's record only if up to four million draws lead to it, as an epoch's iterator makes them, or if the script has seeded it so. Otherwise it takes the verifier's.

**Test.** `test_a_clean_copy_does_not_vouch_for_a_damaged_generator`.

**Cost.** A small file for each rank in such a copy.
