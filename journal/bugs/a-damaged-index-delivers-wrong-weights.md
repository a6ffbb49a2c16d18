# A damaged index delivered wrong weights as clean

**How it showed.** One bit rotted in `.metadata` of a loop's checkpoint of over 1 GiB. The delivered model had rank 0's rows twice.

**Found by** an independent review of saves.

**Cause.** That file has no digest in a large checkpoint's certificate, and `deliver` trusted it.

**Fix.** `deliver` checks each rank's slot of it against that rank's shard, as a restart does. So does `--as-saved`.

**Test.** `test_no_flipped_bit_of_a_loops_index_is_delivered`.

**Cost.** One more read of that file.
