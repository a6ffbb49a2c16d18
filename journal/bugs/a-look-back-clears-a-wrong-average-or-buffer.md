# A look back cleared a wrong average, and a wrong buffer

**How it showed.** Under DDP, a chip got a moving average of the weights in `extra` wrong. Under FSDP2, one got a pruning mask wrong just before a save. Both steps were cleared, and `supervise` exited with 0 on wrong weights.

**Found by** an independent review of recovery.

**Cause.** Under DDP, `extra` was left to the update's record, which compares only weights and moments. A buffer was charged to the step that read it, and not to the one whose checkpoint holds it.

**Fix.** Each item that has changed since the gradient must be replayed, be on the update's tape, or equal the twin's.

- Buffers count for both steps. Small copies into a buffer or into `extra` are replayed too.
- With a twin, tiny items of `extra` are replayed, since a meter or a batch norm's statistics are each rank's own. The others that changed are hashed, and compared with the twin's. That goes by fingerprints, so it also sees what an optimizer's hook has written.

**Test.** `test_an_average_of_the_weights_must_equal_the_twins`, `test_a_wrong_buffer_keeps_the_doubt_of_the_step_whose_checkpoint_has_it`.

**Cost.** One more number in each record. An average that only one rank keeps leaves that rank's steps in doubt. An earlier release's log has no such number, and its averages stay uncompared.

**A second review** found two more forms, where `state_dict` gives copies. Without a twin nothing saw the tensors behind those, so a step in which such a copy changes now keeps the doubt. And the audit called that `state_dict` from within an operator, which crashed a sharded job. It now claims `extra` at a step's boundaries. See `test_a_shards_average_that_is_seen_only_in_copies_keeps_the_doubt`.
