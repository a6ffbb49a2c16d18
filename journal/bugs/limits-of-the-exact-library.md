# Five limits of the exact library that we looked at again (open)

**Found by** independent reviews of the known bugs. We read the code for each, and changed nothing.

**A chip that returns after weeks, and fails its first sample,** withdraws every step since its last passed sample, and retention has kept no checkpoint that old. The withdrawal is right: `replay/doubts.py` cannot know that the chip was sound in its last steps before it left, and all later states descend from those. Any chip that has left may return, so retention would have to keep a checkpoint for each departure, without bound. Each would be doubtful anyway, as that chip worked on it. No proved checkpoint is lost, and `verify --follow` bounds the loss. `test_a_checkpoint_is_left_if_a_chip_fails_a_sample_long_after_it_left` is an expected failure.

**A one-off's evidence is lost** if its chip dies before the alarm reaches a disk or a peer. What is left is then just what a healthy crash leaves. The step was not applied, so only the naming is lost. With every disk full, a reserve can only be finite: eight records, and then 1,024 in memory.

**A hung rank is given up only after the job's own timeout.** To its peers it is the same as a paused rank, which the job would survive without the audit. A shorter timeout of the job's group shortens the wait. The stand-in's rendezvous notices a coordinator that loses power (`test_a_worker_registers_again_when_the_coordinator_loses_power`), and then waits an hour for a replacement on purpose.

**One hang of the stand-in's rendezvous** is still unexplained. It is not a port that was let go. `free_address` binds nothing: it takes port 7400, below those that the system assigns, on one of 16 million loopback addresses. Every other port is held from its choice on, and a taken coordinator's port is an error after 30 s. [A rank that exited before the others had its news](first-rank-exits-before-others-hear-of-failing-storage.md) did leave them in that rendezvous, but we cannot show that this was the same.

**An heir that cannot write in its origin's folder** leaves no pin there, and warns that the checkpoint may be deleted. An agent's reserve serves two new runs on a full disk, after which a job that names no service is refused at its start. Step logs are purged along with the checkpoints of their age, at which their proof would have to begin.

**Cost.** None in time or formats, since nothing was changed. The limits themselves can cost a run's unproved checkpoints, a one-off's naming, or the job's timeout of 30 minutes by default.
