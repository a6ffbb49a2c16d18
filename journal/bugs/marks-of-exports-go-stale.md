# The mark of an export did not follow its doubt

**Problem.** `IN-DOUBT.txt` was decided once, as the script saved, and tied to a path. So a renamed file had no mark, a model from before the naming never got one, and a sound model kept its mark if it had been renamed, or if the look back ended between the job's question and its write.

**Rule.** A mark is a function of the export's lineage and of the doubts of the moment. Every export is listed in the run's folder, in doubt or not. One routine, `internal/exports`, makes the marks match, and all that begins or ends a doubt runs it. It asks again after each change, so the last of several processes leaves the mark right without a lock. The job marks first and asks second, so a silent service leaves the mark on. The service's `Vet` now heeds the folder's notes, or it would have cleared an export in the seconds before it heard of the conviction.

| for renamings | why not alone |
|---|---|
| Look for the file at the job's exit | The file lies unmarked for the rest of the run |
| `sys.addaudithook` | It is called for every event of the interpreter, in each step, and cannot be removed. Not measured |
| An extended attribute | An uploader does not see it, and much storage has none |
| Wrap `os.rename` and `os.replace` from the first export on (chosen) | It misses `mv`, and a name that was imported earlier. So the routine also looks beside the listed place, for a file of the same size and time |

**What a mark cannot do.** Its absence proves nothing: another program's copy, a file that `mv` took to another folder, and a naming in another run while nothing of this one is running all leave none. `replayaudit deliver` asks first and writes second.

**Copies.** The script's own copies by `shutil` are listed as further exports, and so get their marks. A folder of weights carries `replayaudit-weights/UNPROVED.txt` from the start, which says where to ask, beside the note that our loaders heed in any copy.
For a single file we tried what it could carry by itself:

| what it carries | result |
|---|---|
| An extended attribute | It has one. A plain `cp` dropped it |
| A note in the safetensors header | It survives `cp`. But the file then has other bytes than the unaudited job's, and loading and saving it dropped the note |
| A second file beside it | Not built. `cp` leaves it behind, and a script that lists its folder would find it |

So no fix brings the mark to another program's copy. Nobody knows where it lies, and nothing that was written earlier can say that a doubt has come since.

**Tests.** `tests/torch/test_doubtful_exports.py`, and `TestTheMarksOfExportsFollowTheirDoubtAndTheirNames`.
