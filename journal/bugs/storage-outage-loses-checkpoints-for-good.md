# An outage of the storage lost checkpoints for good

**How it showed.** The storage went away and the job died. An agent reported every checkpoint as lost, and exited. With all files back, `resume` still offered nothing.

**Cause.** Agents took a folder that they could not see for a deleted one. Only an agent's call made the leader look again, and `resume` read only what the service offered.

**Fix.** An agent that cannot see the folder reports nothing. And where `resume` can see the files, it asks with `recheck` and reads the lost ones too, up to 256 of a grade.
That covers old findings, and an empty mount point, which does look like a folder whose checkpoints are gone.

**Tests.** `TestResumeReadsAgainWhatTheServiceCallsLost` and `TestWhatCannotBeReadIsNotCalledLost`.

**Cost.** The service cannot tell that a run's whole folder was deleted, and goes on listing its checkpoints. `resume` refuses them only if both it and a node that saw the folder
now miss it. It makes one more call for each lost checkpoint.
