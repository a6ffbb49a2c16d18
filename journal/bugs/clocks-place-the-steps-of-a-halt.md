# Clocks decided which steps belonged to a halt

**How it showed.** Steps that were trained during a halt were recommended if their reports came after the lift, and the hosts' clocks were ahead or the workers sent no times. So were their descendants after two unheard starts. Two slow clocks put a sound restart in doubt.

**Found by** independent reviews of [the first fix](lift-trusts-the-steps-of-the-halt.md).

**Cause.** The judge compared the hosts' times with the lift's, and took a report that it could not place for a later one.

**Fix.** The order is now causal. A job that hears of a lift notes in its lineage where it stood. Manifests, verifiers and descendants all carry that note. The steps up to it are in doubt, and so are all those of a lineage without it. So no report depends on another.

A job hears at each new attempt, and an exact one also at each checkpoint. The news has three ways: the question that each start already asks the service, the feedback of eight hosts, and a note that `lift-halt` leaves in the run's folder. We had rejected this design when we thought only of the feedback, which is old on a host that has been idle.

At first we kept an exception for a job that had left the faulty chip out. An independent review got a wrong state recommended through it, with late reports, so it is gone. Such a job restarts, or the operator trusts its first checkpoint after the lift.

A clock still decides one thing: whether a late checkpoint without the note is `tainted`, as a timely one is, or only doubtful.

**Test.** `TestALiftTrustsNoStepOfTheHaltWheneverItsReportsCome` (four orders, with right, fast and no clocks), `TestSlowClocksPutNoRestartBeforeTheLift`, and `test_every_descendant_says_where_its_job_heard_of_a_lift`.

**Cost.** One small exchange for each attempt and each exact checkpoint. A restart that none of the three ways reaches is doubtful until the operator trusts one of its later checkpoints. Workers of 0.4.0.dev1 never hear, so their job must restart with this release after a lift. A lift that the earlier release recorded asks for no note.
