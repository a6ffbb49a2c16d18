# Retention broke an archived checkpoint through its link

**How it showed.** An operator moved a checkpoint to an archive and left a link. Retention deleted `manifest.json` in the archive.

**Found by** an independent review of the exact library.

**Cause.** It took every name of the form `attempt-A-step-S` for a folder that the run had written.

**Fix.** It leaves alone a link, a checkpoint whose manifest is another run's, of a later format or unreadable, and a folder without a manifest whose attempt the run never had.

**Every other place that deletes, moves or overwrites,** in the library outside `torch/` and in the agent:

| place | what | finding |
|---|---|---|
| `write_shard` | a checkpoint's files | could overwrite one that was copied in. A new attempt now also exceeds those of the folder's checkpoints |
| `write_file`, `write_from_reserve` | their own drafts, and reserved files | sound |
| `convicted`, `suspect-hosts`, `repairs`, `run.json` | rewritten from what was read | lost their contents after a failed read; see [that entry](unreadable-notes-pass-for-none-in-the-library.md) |
| `forget_open_sample`, `forget_dissents` | notes that a case or a proof has replaced | sound |
| `close_claim` | claims whose case file is on two disks | sound once the case is decided |
| `Spool` | its last progress report, its logs, its note of the service | sound. A job that cannot delete the note is now refused |
| agent: `remove` | settled records | sound |
| agent: `setAside` | deletes past 1,000 | also did so in a second spool, where it may be the agent's key that is wrong. No longer |
| agent: `agent.key` | made anew if it is short | also after a failed read. No longer |
| agent: links to second spools | deleted a day after the run's folder is gone | also when that was only unmounted. It now wants to see a folder above that is not empty |

**Test.** `tests/library/test_retention.py::test_a_link_and_another_runs_checkpoint_are_left_alone`

**Cost.** Such entries stay until a person removes them.
