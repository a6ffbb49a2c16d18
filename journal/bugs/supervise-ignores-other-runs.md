# `supervise` trained on beside another run's suspect or verdict

**How it showed.** Another run made a host the lone suspect, or named another of its chips. The supervised job trained on there, with two spares idle.

**Found by** an independent review of the operator's tools.

**Cause.** Only a start looked at the hosts' records. A running job was watched through its own run's status.

**Fix.** The watch reads the list of machines every two seconds, and applies a start's rules to the job's hosts on it. That says nothing against the job's result, if it finishes by itself meanwhile; our first version failed such a job. Nor does a spare count as removed when a repaired host takes its place back.

**Test.** `TestASupervisorSwapsOutAHostThatAnotherRunSuspectsOrNames`.

**Cost.** One more call to the service every two seconds.
