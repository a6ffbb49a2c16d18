# A loop on Accelerate got another state than it meant, or none

**Found by** an independent review of the adapters.

| how it showed | cause | fix |
|---|---|---|
| A script asked for `last` of step 8, got step 4's, skipped an epoch and exited with 0 | Only the folders' names were compared | The lineages are. After a kill within a save, the script means the save before. Another state needs a person's order |
| `supervise` could not take back a script that loads its newest `step_N`, even after a kill within a save | The script went on seeing the later saves | The job moves them aside and fails once. The next start asks for the right one |
| Such a script's second proof was refused | Likewise | Its verifier sees only the copy that it begins at |
| With `automatic_checkpoint_naming`, a job that had gone back died at each save | The audit left an empty folder under that name, and its own folder among the saves | Accelerate sees neither |
| `load_state` after the last step was refused | A second load was | It is checked like `Trainer`'s best model. No step or save may follow |
| A job crashed on more ranks | A new rank has no file of random states | The reader allows for that |

**Tests.** `tests/frameworks/test_accelerate_saves.py`.

**Cost.** A script with one name for all saves needs a person to go back, even if it takes its position from the loaded state, since nothing shows that. Going back costs a script with numbered saves one more start.

**Left.** A script that calls `load_state()` without a name, and yet counts its folders to find its position, is caught only by the check of its first batch.
