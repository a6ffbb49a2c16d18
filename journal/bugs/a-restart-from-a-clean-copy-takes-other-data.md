# A restart from a `clean` copy took other data

**How it showed.** An independent review of plain loops restarted a job whose loader was not saved. It was refused from the checkpoint, and trained on from its clean copy.

**Cause.** The batch was looked up under the copy's name, and none was recorded after a copy.

**Fix.** Both go by the original's name.

**Test.** `tests/torch/test_data_position.py`.

**Cost.** None.
