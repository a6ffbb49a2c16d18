# A new run hid that an origin's folder was gone

**How it showed.** A job withdrew an unproved checkpoint in its folder, and its reports did not arrive. The folder was moved away, and a new run took its path. `resume` then gave an heir of that checkpoint as `screened`.

**Found by** an independent review, by reading.

**Cause.** [The rule for unseen origins](an-heir-is-offered-though-nobody-sees-its-origin.md) took any run's label at the path for the origin's, on the node and in the command.

**Fix.** The label, or the folder's list of former runs, must have the origin's full name. The key would not do, since a run that goes on from another's checkpoint gets its key. The command says which run's folder it misses, as both may be origins of one heir.

**Test.** `TestANewRunAtAnOriginsPathDoesNotStandForItsFolder` and `TestAFolderHasBeenOnlyItsPresentAndFormerRuns`.

**Cost.** If a killed run's folder is replaced, its heirs need `replayaudit end` for it, as after a deletion. The request has one more field, which older nodes ignore.
