# An heir's pin failed, or made its folder again

**Found by** an independent review of retention, mostly with no fault.

| how it showed | cause | fix |
|---|---|---|
| An origin's retention made folders at the path of an heir that was moved or not mounted. A start there then began at step 0 | To open a run's folder creates it | It looks first |
| A copied run deleted what an heir began from | The pin went only to the original | It also goes to the folder that holds the checkpoint |
| So did an origin once a new run at the heir's former path had a clean checkpoint | The pin knew only the path | Its name has a digest of the heir's full name too |
| So did one whose heir had lost its spools | A manifest's `clean` ended the pin | With a shared service, an agent must also have noted that it heard of that attempt |
| A run that was moved and moved back deleted its newest `clean` checkpoint | An older pin of the first name counted against it | Only a pin of that attempt or a later one counts |

**Test.** tests/library/test_retention.py, from `test_a_pin_outlasts_its_heirs_move_and_a_new_run_in_its_place` on.

**Cost.** A pin stays until a person deletes it if its heir was deleted and begun again, or if no agent can write in the heir's folder. Pins of earlier releases go by the path, as before.

**Still open.** If a heartbeat of the heir arrived and its first checkpoint's reports did not, the pin still ends: `test_a_pin_holds_until_the_heir_has_a_certificate`. The heir's files are whole then, and a job can be given their path. No folder notes a certificate. The heir's job cannot do that for its last checkpoint, so agents would have to, and we did not try that.
