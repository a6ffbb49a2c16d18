# Four ways in which a delivered model escaped its mark

**Who found it.** An independent review of the operator's tools.

| how it showed | cause | fix | test |
|---|---|---|---|
| After `exports` had run where the models' storage was not mounted, a model never got its mark | An empty mount point looked like a deletion, so the entry was dropped | An entry has the inodes of the folders above it. It is dropped only where one of those is seen, and no other folder has its parent's name | `TestAnExportIsForgottenOnlyWhereItsStorageIsSeen` |
| There, `exports` passed a doubtful model | The same | It lists that model, and fails | `TestADoubtfulExportOnStorageThatIsAwayIsAnError` |
| A kill at the end of `deliver` left a whole model that no doubt reached | It was listed after it got its place | It is listed first | `TestAnExportIsForgottenOnlyWhereItsStorageIsSeen` lists a draft. Only the review's script kills `deliver` there |
| After a restore from an older backup, `exports` took marks away | It asked only the ledger, where `resume` also heeds the folder's notes of that ledger | It heeds them too | `TestARestoredLedgerTakesNoMarkOffAnExport` |

**Cost.** One more field in an entry. Older entries keep the earlier rule. On storage whose inodes differ by machine, a deleted export stays listed.
