# A script resumed from a save that the audit did not see

**Found by** an independent review of layouts. A Megatron script took `save` and `load` from the module that defines them. It resumed from a wrong checkpoint, which the audit took for step 0, and `supervise` exited with 0.

**Cause.** The adapter replaced names in one package, and any state passed for step 0.

**Fix.** The functions themselves are wrapped, whatever name they have and whenever it was imported. That also mends `adapters.install()` below a script's imports, and Transformers' `get_last_checkpoint` when it is imported or called before `Trainer`.
Under every framework, a start at step 0 is refused if it differs from the run's first start and its optimizer has trained.

To refuse any other first state would stop unseeded scripts, and a recovery from first weights that a faulty chip made.

**Tests.** `test_a_start_from_a_save_that_the_audit_did_not_see_is_refused`, `test_a_function_is_wrapped_under_every_name_that_it_has`.

**Cost.** One small file in the run's folder.

**Left.** A script that resumes only its weights, by means that the audit does not follow, passes for a new start.
