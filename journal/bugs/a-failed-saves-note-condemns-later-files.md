# The note of a failed save condemned later files of that name

**How it showed.** A first save was cut short, and unaudited training then left a checkpoint under its name. The next audited start overwrote it.

**Cause.** [The note](failed-first-checkpoint-blocks-restarts.md) knows a save only by its path.

**Fix.** A checkpoint that only the note condemns is moved to a folder `replayaudit-unfinished-*` beside it, which nothing prunes. An independent review found that older checkpoints beside it were still overwritten, so the job now looks again, and refuses if it finds one.

**Test.** `test_what_lies_under_the_name_of_a_failed_save_is_not_overwritten` and `test_the_older_checkpoints_beside_a_failed_save_are_not_overwritten` in tests/torch/test_restarts.py.

**Cost.** The files of a failed first save stay on disk.
