# A restart from earlier training was forgotten if it was killed before its first checkpoint

**How it showed.** A job was started at step 0 by mistake, and then resumed by path from the earlier training, as the runbook says. Until its next checkpoint, `resume` still gave the unwanted training, so a restart went back to that.

**Found by** an independent tester.

**Cause.** The service told the present training by the newest certified checkpoint alone.

**Fix.** Each start notes in `launches/newest` which training it goes on with. `resume` and `supervise` pass that on, and it counts while no checkpoint is as new. A heartbeat would not do, as it is one host's word and may still be in a spool.

**Test.** `test_a_restart_from_earlier_training_counts_before_its_first_checkpoint` in `tests/exact/test_restarts.py`.

**Cost.** `NewestCleanRequest` has two new fields.

**A second fix.** `status`, the dashboard, the metrics and a caller that cannot see the folder still went by the newest checkpoint. Now a node reads the note itself, if the run ever began again and the folder is still that run's (`test_and_status_gives_the_same_checkpoint`).
It waits 0.3 seconds for storage that hangs.

**Still open.** A node that cannot see the folder answers as before (`test_even_from_a_node_that_sees_no_folders`). Until that start's evidence arrives only the folder knows of it, so no fix can tell such a node. What it shows is rightly graded, and no job restarts by `status`.

**Closed** for nodes that see no folders by [a later rule](../an-origin-that-cannot-be-followed.md): they go by the newest report.
