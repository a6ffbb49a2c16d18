# Weights that are loaded late, or by way of another model, lost their origin

**How it showed.** A run was fine-tuned from a tainted run's export. It loaded that in its loop's first turn, or from a loaded model's `state_dict()`. `verify` made it `clean`, and `resume` gave it.
So it was with a load after step 0, and with one through `safetensors.safe_open`.

**Found by** an independent review of the PyTorch library. The last two were its leads.

**Cause.** Origins were read before the loop's first turn, and from modules, which a `state_dict()` leaves behind.

**Fix.**

| way | now |
|---|---|
| In the first turn | `StepAudit` looks again at the first micro-batch, as only `FrameworkAudit` did |
| A `state_dict()`, also of Lightning's `load_from_checkpoint` | Its tensors carry the model's sources to `load_state_dict`. Copies and casts are known by their shapes, unless an audit has had that model |
| `safe_open` | So do those of `get_tensor`. `get_slice` came later |
| After the first gradient | The sources are read again at each checkpoint, and at the end. Another run's tainted weights taint the job, and a verifier refuses any that are not proved. Of the run's own files, only an export counts that is tainted, or of steps that it gave up |

**What the fix broke.** A second review found two regressions, and three gaps.

| find | now |
|---|---|
| A student that went back to a copy of its own weights inherited from its teacher's file, by one shape in common | In training, copies are put down only to a file that was read since, has all their shapes, and was given to no model |
| `state_dict()` failed if a part had an attribute `modules` | The walk does not use that name |
| A file that was deleted or replaced before the next checkpoint left no trace | A script's own export is looked up as it is loaded |
| The run's own tainted `best.pt`, from an earlier attempt, was proved | It counts. A verifier also refuses an untainted one from steps that the run gave up, since no proof covers those |
| A third review: each return to its own `best.pt` left one more note among a model's sources, so after 33 a second phase was refused for too many origins | A start leaves out the notes in the folders of its own script's phases. `test_a_second_phase_follows_one_that_often_went_back_to_its_own_file` |
| A healthy run that reads its own file from steps that it gave up is refused | [Open](a-file-from-given-up-steps-blocks-a-proof.md) |
| A new model that gets a tainted earlier phase's `state_dict()` is `screened` | [Mended later](../what-a-proof-may-take.md) |

**Later.** A doubt or a withdrawal of the other run did not reach `screened` checkpoints after the first gradient. [A late load is now an origin](../what-a-proof-may-take.md).

**Test.** `test_weights_that_are_loaded_within_the_loop_keep_their_origin`, and in `tests/torch/test_bare_files.py` `test_a_loaded_models_state_dict_keeps_its_origin`, `test_a_tainted_export_taints_however_and_whenever_it_is_loaded` and `test_a_run_from_a_scripts_own_export_is_proved_once_that_scripts_run_is`.
Also `test_a_state_dict_works_as_it_does_without_the_audit` and `test_a_proof_takes_no_file_from_steps_that_its_run_has_given_up`.
`test_a_doubt_reaches_a_run_that_loads_its_weights_after_step_0` and `test_a_phase_from_a_tainted_phases_state_dict_is_tainted` came with that.

**Cost.** One tally at the first step and one at each checkpoint, and a walk over the modules in each `state_dict()`. Before its first step, a model that loads unknown tensors inherits from any loaded model of like shapes whose `state_dict()` the script took, even if they came from elsewhere.
