# Some exports of a tainted run were taken as given

**How it showed.** An independent review of the connectors left three leads: another rank than 0, a full disk, and `save_16bit_model` under another name. Trying them showed six ways in which an heir got tainted weights without their grade.

| way | cause | fix |
|---|---|---|
| `save_pretrained` on another rank than 0 | Only rank 0 wrote the note, and the file's own note was held back on all ranks | Any rank that is seen to write weights leaves it |
| `load_file` of one file in such a folder | The folder's note was not read | It is, if it lists that file |
| `adapter_model.bin`, or a name of the script's own | No pattern matched, and the file's own note was held back | Only a file that the folder's note covers does without its own |
| A sound job saves into a tainted job's export, under another name or not at all | Its note covered every file there | A file that the save did not write keeps its note, and an heir is held to both |
| The run's folder is full as a file is saved | The failure was only logged | An empty folder is renamed to `exports/note-lost`, which takes no space. A file without a note that is newer than that folder is then refused |
| An update is found wrong, and the note cannot be rewritten | The same | The note is emptied, and refuses an heir |

`save_16bit_model` under another name had a note, but only in the run's folder. It now has one beside the file too.

To fail the save on a full disk was rejected: the audit would cost the script its model, and stop a report-only job.

**Test.** `tests/torch/test_odd_exports.py`, and `test_a_16_bit_model_has_a_note_under_any_name`. The full disk is an injected error. A file system that needs space even to rename keeps only the logged error.

**Cost.** One more empty folder in each run's. Each rank that calls `save_pretrained` lists that folder once.
