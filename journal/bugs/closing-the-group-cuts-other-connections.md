# Closing the audit's group could cut any other connection of the job

**How it showed.** `test_a_rank_that_leaves_alone_stops_for_its_own_failed_check` failed once in CI. A rank aborted in gloo with `accept: Invalid argument`, which Linux says of a listener that has been shut down.

**Found by** CI.

**Cause.** To free peers despite forked loaders, `GlooGroup.close` copies every socket's descriptor, and afterwards shuts down the copies whose originals have gone. It went by their numbers. If another thread closed a socket after the listing, a live socket's copy took the freed number, and was copied in its turn. Once the first copy was closed, the second looked orphaned. The side channel's threads close their sockets at just that moment, since it is closed first. The victim could be the job's own group, its store or a logger's connection. 25607662 has this too.

**Fix.** A socket goes by its inode, and only a connected network socket is shut down. That also spares a pipe that a thread is handing to a child. In the side channel, only a connection's own thread closes it, since that thread could else read from a reused number. Our first fix listed the descriptors again afterwards. That was wrong: at the limit of open files the listing fails, and every socket would look closed.

**Test.** `test_closing_it_ends_no_other_connection_whose_copy_takes_a_freed_number` stages the race, and aborted with CI's very message. `test_nor_a_pipe_that_is_being_handed_to_a_child` is beside it in `tests/torch/test_group.py`.

**Cost.** None.
