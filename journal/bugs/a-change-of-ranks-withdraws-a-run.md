# A proof across a change of ranks differed from a healthy run

**How it showed.** A `Trainer` came back on two ranks of three. A verifier with two was not refused for that, began at step 0, and found another state there. The guide said that no later checkpoint could be proved.

**Found by** an attempt at that known limit.

**Cause.** Only the last step log's number of ranks was compared.

**Fix.** Each log's is, and the refusal says which checkpoint to verify first, with the earlier number. From its clean copy the rest is proved with the later one.

**Test.** `test_a_run_that_came_back_on_fewer_ranks_is_proved_in_two_parts`.

**Cost.** None. The first part needs as many ranks as it had, since another number adds in another order.
