# An heir's pin failed, or made its folder again

**Found by** an independent review of retention, mostly with no fault.

| how it showed | cause | fix |
|---|---|---|
| An origin's retention made folders at the path of an heir that was moved or not mounted. A start there then began at step 0 | To open a run's folder creates it | It looks first |
| A copied run deleted what an heir began from | The pin went only to the original | It also goes to the folder that holds the checkpoint |
| So did an origin once a new run at the heir's former path had a clean checkpoint | The pin knew only the path | Its name has a digest of the heir's full name too |
| So did one whose heir had lost its spools | A manifest's `clean` ended the pin | The heir notes `attempts/A.certified` once its feedback pins a clean checkpoint of that attempt, and only that ends the pin |
| So did one whose heir was started from step 0 in its folder | Any later clean checkpoint there ended the pin | It must descend from the pinned one |
| An origin whose folder lies inside its heir's got no pin | That path was taken for the heir's own checkpoint | The folder that holds it decides |
| A run that was moved and moved back deleted its newest `clean` checkpoint | An older pin of the first name counted against it | Only a pin of that attempt or a later one counts |

**Test.** tests/library/test_retention.py, from `test_a_pin_outlasts_its_heirs_move_and_a_new_run_in_its_place` on.

**Cost.** A pin stays until a person deletes it if its heir was deleted and begun again, saved nothing after its first certificate, or is of an earlier release. Rank 0 reads its feedback once more for each checkpoint, and in an heir the pinned manifests too.

**Tried first.** An agent's note that the service had heard of the attempt. But a heartbeat is enough for that, so the pin still ended if only the checkpoint's reports were lost.
