# `verify` withdraws a healthy run whose second DDP joins just after a proved checkpoint

**How it showed.** The proof said that the second model's first step differed, and all hosts were suspects.

**Found by** an independent tester who attacked the last fixes.

**Cause.** In the run that step had the DDP's initial buckets, and a start from the checkpoint gave it the later ones.
Trying the fix showed two more bugs. A sample of that step stopped the healthy job, since its rerun had the later buckets.
And the order of the buckets was noted only in a start's first two steps, and only in the run's folder. So with `reruns=False`, a restart rounded differently if a DDP had joined later, or if it began in a new folder.

**Fix.** A checkpoint says which DDPs have not yet trained, and has the order of the others' buckets. The folder's note is written whenever a DDP settles.
A step after the first in which a DDP first trains is not run again, and a restart gives such a DDP no pass of zeros.

**Still open.** DDP tells its later order only in its second step. If the job ends before that, only a rerun of the restart's first step can get it, and that step may leave the model out, or not be repeatable.
To have DDP rebuild its buckets early would move gradients that lie in them, between the gradient and the update. That was not tried. `test_also_of_one_that_had_trained_just_once` is a strict expected failure.

**Test.** `test_a_run_whose_second_model_joins_just_after_a_proved_checkpoint_can_be_proved` and `test_a_sample_of_the_step_in_which_it_joins_stops_no_job` in `tests/torch/test_named_chips.py`, and `test_a_restart_has_the_order_of_each_ddps_buckets` in `tests/torch/test_restarts.py`.

**Cost.** A new entry in a checkpoint's layout. A run that goes on from an older checkpoint has none, and is treated as before. The step in which a DDP joins has no sample and no repair.

**Closed** by [recording the order of its first gradients](../recording-facts.md): `test_a_restart_has_the_buckets_of_a_ddp_that_had_trained_just_once`.
