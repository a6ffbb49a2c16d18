# `supervise` could not see its run, and did not say so

**How it showed.** A named host trained on if `--folder` was a framework's output folder, if the workers had longer host names than `--hosts`, or after the supervisor's key was replaced.

**Found by** three independent reviews of the operator's tools.

**Cause.** A missing `run.json` meant "not begun yet" for ever. Names were compared and never checked. Errors of its polls were dropped.

**Fix.** It looks in `replayaudit/`, and keeps to a run once it has seen its job there, so an outage of storage does not blind it. It stops the job and exits with 1 if its polls are refused for longer than `--grace`, if its hosts train under the run's name in another folder, if the job has trained for ten minutes unheard, or if a named host, or every host, is not in `--hosts`.
A job that shows nowhere is left alone, since it may be in a scheduler's queue. So one that takes both another name and another folder is noticed only at its end.

**Test.** `TestASupervisorThatCannotSeeItsJobStopsItAndSaysWhy` and `TestASupervisorFindsTheRunInAFrameworksOutputFolder` in cmd/replayaudit/supervise_sight_test.go.

**Cost.** Until its job shows, it asks for the status of all runs every 2 s.

**What the fix broke.** An independent review found that an outage of the service counted towards `--grace`, so a healthy job was stopped as the service came back. Only answered polls count now: `TestAnOutageDoesNotUseUpTheTimeThatEvidenceHasToArrive`.
