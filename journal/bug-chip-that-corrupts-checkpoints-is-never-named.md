# A chip that spoilt every checkpoint was never named

**How it showed.** A chip flipped a bit whenever it copied out its shard. Every checkpoint was `tainted`, nobody was suspected, and the job exited with 0, its resume point still at step 200.

**Cause.** Nothing acted on a failed read-back.

**Fix.** The replicas copy that shard out too, and vote against the bytes that the writer had in memory. A fault of the storage or of the reader therefore accuses nobody.
The case has a new kind of work, `shard`, which spoils no step. Then the state is written again, without the convicted chip, or else without the hosts that wrote or read a wrong file.
That happens under a new attempt, because a certificate is final. If every shard is wrong at once, the vote waits for the second try.

**Test.** `tests/exact/test_bad_checkpoints.py`.

**Cost.** A failed checkpoint takes up to two more, and as many attempts. With `on_error` "stop" such a chip now stops the job. An older service rejects the new kind of work.
