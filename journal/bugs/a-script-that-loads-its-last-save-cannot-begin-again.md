# A script that loads its last save could not begin again

**Found by** an independent review of Megatron-Core.

**How it showed.** `supervise` told the job to begin again. Its script read its file `latest`, asked for that save, and was refused at each start.

**Cause.** Nothing changed what the script would find. A loop on Accelerate had the same fault.

**Fix.** When a Megatron job is told to begin again, each link or small file that names one of the run's saves beside it is moved aside as the optimizer is made. A script that has looked already, or that lists its saves, is still refused. But its saves and records are then moved aside, so the next start begins again.

**Other options.** To answer the load with the script's own fresh state would be silently wrong for a script that takes its step from the save's name. A private view, as a verifier has, would hide the new saves from everyone else.

**Tests.** `test_megatron_begins_again_when_told_to`, `test_a_script_that_has_found_its_saves_begins_again_at_its_next_start`.

**Cost.** One question to the service in such a start, or else one failed start.
