# A note in the spool gave the agent's key away

**How it showed.** An independent review made `SPOOL/services/RUN` a link to the agent's private key, and read the key in `agent.error`. In a second spool, which every host of the run can write to,
a note also sent another host's evidence elsewhere. No release had this bug: it came with [the note](evidence-goes-to-another-jobs-service.md).

**Cause.** The agent followed links, quoted what was no address, and believed a note in any spool.

**Fix.** It reads only a regular file inside the spool, never quotes it in an error, and ignores notes in a second spool.

**Tests.** `TestANoteOfAServiceGivesNoOtherFileAway` and `TestAnotherHostCannotRedirectASecondSpool` in `internal/agent`.

**Cost.** None.
