# `status` overstated how far back the log reaches

**How it showed.** A test failed once in CI, on a disk with 12 to 16 GB free. The run's folder said that the log reaches back 19,807 steps, and `status` said 25,000.

**Cause.** Only rank 0 looked at its disk, and only as the job began. Every other rank reported the limit of 25,000 steps, and `status` shows the last report that it has heard. On a large disk all ranks gave that limit, so nobody saw it. The log's oldest step was also each rank's own.

**Fix.** In a launch's first step, and then once in 32, the ranks take the least room and the latest oldest step among them, over the side channel. All report those, and rank 0 writes its note again if they have changed. The reach is rounded down to two digits, since free space changes all the time. A disk that does not answer counts as full.

**Test.** `test_the_logs_reach_is_that_of_the_rank_with_the_least_room_now`. The tests in that file now give the job a disk of a fixed size.
