# A lone suspect cast no doubt on other runs

**How it showed.** `check`, hooks and `supervise` kept a lone suspect out of every run. But `resume` gave another run's `screened` checkpoint of that chip, which its help rules out.

**Found by** an independent review of the limits.

**Cause.** Only verdicts were held against other runs' starts.

**Fix.** A suspicion that keeps a host out now counts as a verdict does, for each start before its repair. It does not if the workers blame the script, if only verifiers differ, or if the chip only wrote a wrong checkpoint. With TLS the host must be a member of the run that suspects it. The doubt ends with the suspicion, or with a proof.

**Test.** `TestASuspectPutsItsStepsInOtherRunsInDoubt`.

**Cost.** A job that shared the chip needs `verify` or `--accept-doubtful` to restart from those steps, even if the chip is healthy. That was why we had not tried it.
