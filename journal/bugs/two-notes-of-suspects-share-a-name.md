# Two kinds of note about suspects had one name

**How it showed.** An independent review read that [a lone suspect's host](kept-suspects-steps-are-recommended.md) was noted in a file `suspects` of the run's folder. A PyTorch job already had a folder of that name.

**Cause.** Whichever came first made the other's writes fail, and both ignore errors. With the folder first, only the service could doubt the host's later attempts.
With the file first, a second fault in a chip's memory counted as its first, and a suspect stopped running its operators twice at a restart.

**Fix.** The file is `suspect-hosts`.

**Test.** `test_the_note_of_a_lone_suspect_leaves_room_for_those_about_chips` in tests/torch/test_named_chips.py. **Cost.** None: no release has had the file.
