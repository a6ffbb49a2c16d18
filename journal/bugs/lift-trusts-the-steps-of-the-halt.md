# A lift trusted the steps that were trained during the halt

**How it showed.** A job with `on_error="repair"` trained on after a halt, and the chip erred again, unseen. The operator trusted the rescue checkpoint, and `resume` gave the job's next one as `clean`. It did the same if the reports of a whole second job came only after the lift.

**Found by** an independent review of the service.

**Cause.** The doubt ended with the attempt that was newest when the halt was recorded. Evidence had no time, so the judge could not tell a late report from a new one.

**Fix.** The doubt reaches to the lift. While the halt stands, each new attempt is recorded. Afterwards, reports say when their worker began and when they were written, and take the doubt as far as that worker may have come. A late checkpoint of the halt is tainted as a timely one is. An attempt that knows the chip to be convicted, and does not have it, adds no steps that way, so a job need not restart after a swap.

We rejected a look at the run's folder, which nodes may not see, and a count of lifts in the feedback, which would doubt a job that starts before its agent has heard of the lift.

**Test.** `TestALiftTrustsNoStepOfTheHaltWheneverItsReportsCome`. `TestWhatAnOperatorWentBackPastAtAHaltIsNotOfferedAgain` demanded that an attempt of the halt be recommended. It now demands the opposite, and that a later restart is.

**Cost.** Two fields in each report's record. The lift's time is the median of the nodes' clocks, and two hosts must place themselves before it, so one wrong clock changes nothing. Several that are behind can put a prompt restart in doubt, until the operator trusts it. If all are ahead, they hide as many seconds of a halt, if the reports are late too.

**A second review** moved the job to other hosts after the lift, while the halt's own reports were still stuck. So records also say what their job started from, and when the run's folder shows that attempt to have begun.

**Since replaced.** Wrong clocks and two unheard starts defeated this. [The order is now causal](clocks-place-the-steps-of-a-halt.md).
