# An heir was offered though nobody saw its origin's folder

**How it showed.** A run began from another's unproved checkpoint. That job withdrew it in its folder, its reports did not arrive, and the folder went out of sight. `resume` gave the heir as `screened`.

**Found by** an independent review of the limits.

**Cause.** If the service knew the origin's run, a folder that nobody saw counted as one without notes.

**Fix.** `resume` and `supervise` now tell the service if they see the heir's folder and not the origin's. The heir is then in doubt, unless the node sees it, the steps are proved, the folder has gone on as another run, or its job has reported its end. [To doubt every such heir](../an-origin-that-cannot-be-followed.md) had stopped healthy runs.

**Test.** `TestAnHeirIsInDoubtIfNobodySeesTheFolderOfAnOriginThatMayHaveMoreToReport`.

**Cost.** If a killed run's folder is deleted, its heirs need `replayaudit end` for it. A verifier's note from after the job's own end was missed if its report was lost too. [Silence is no longer a pass](../silence-is-not-a-pass.md), so a finished run's heirs need that command as well.
