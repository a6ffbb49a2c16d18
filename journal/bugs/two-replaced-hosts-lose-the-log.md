# Two replaced hosts lose the log

**Found by** an independent review of the limits.

**How it showed.** The log was on the hosts' own disks. One host was replaced, and 40 steps later its neighbour was named. The look back cleared 44 of 64 steps.

**Cause.** Only the present launch was copied, so a lost host left two parts of each earlier one with one copy. A replay reads every rank's log.

**Fix.** At each start, a host that alone has a part of an earlier launch sends it to a host that has joined since, which has room. It then notes that in the run's folder, where replayers find it.

**Tests.** `test_what_a_lost_host_had_is_copied_again_so_that_its_neighbour_can_be_lost`.

**Cost.** Each lost host's whole log crosses the network once, beside training. A neighbour that is lost before that has ended still takes those steps with it, and `status` does not see that.
