# A chip that spoilt every checkpoint was never named

**How it showed.** A chip flipped a bit whenever it copied out its shard. Every checkpoint was `tainted`, nobody was suspected, and the job exited with 0, its resume point still at step 200.

**Cause.** Nothing acted on a failed read-back.

**Fix.** The replicas copy that shard out too, and vote against the bytes that the writer had in memory. A fault of the storage or of the reader therefore accuses nobody.
The case has a new kind of work, `shard`, which spoils no step. Then the state is written again, without the convicted chip, or else without the hosts that wrote or read a wrong file.
That happens under a new attempt, because a certificate is final. If every shard is wrong at once, the vote waits for the second try.

An independent review broke this fix in three ways, and each is mended.
A job whose `export` reuses its buffers overwrote a writer's bytes in the vote on another shard, so bad storage got a healthy chip named: they are now hashed before any vote.
Two writers with the same fault outvoted the one chip whose file was right: a vote in which the writer wins now accuses nobody.
Where no pin protects it, the three tries at one step pushed the last good checkpoint out of `checkpoint_keep`: a failed save now spares it.

**Test.** `tests/exact/test_bad_checkpoints.py`.

**Cost.** A failed checkpoint takes up to two more, and as many attempts. With `on_error` "stop" such a chip now stops the job. An older service rejects the new kind of work.
