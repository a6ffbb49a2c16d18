# An export that was moved aside lost its entry to the next

**Who found it.** An independent review of saves.

**How it showed.** A delivery to `latest` was renamed to `previous`, and the next went to `latest`. When the first one's steps were withdrawn it got no mark, and passed `check-model`.

**Cause.** A run lists its exports by path, so the second entry replaced the first. A script's own exports had the same fault, if another program renamed them.

**Fix.** Before an entry is replaced, its export is looked for beside that path, and listed under its new name. To list by each file's identity instead would leave an entry for every step of a job that keeps overwriting one file.

**Tests.** `TestADeliveryThatIsMovedAsideOutlastsTheNextOfItsName`, and `test_an_export_that_another_program_moves_aside_outlasts_the_next_of_its_name`.

**Cost.** One listing of the parent folder when a name is used again.
