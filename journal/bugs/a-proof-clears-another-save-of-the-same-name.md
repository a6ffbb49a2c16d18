# A proof cleared another save of the same step and name

**How it showed.** An independent review saw it in the code. Two of Lightning's `ModelCheckpoint`s then saved step 3 as `a/x.ckpt` and `b/x.ckpt`, and a naming put both in doubt. A proof of the second cleared the first, whose contents nobody had compared.
A first one that a verifier had refuted would have been given back in the same way.

**Cause.** The judge matched a `clean` copy to its original by the attempt, the step and the last part of the path. The whole path will not do, since a checkpoint may be moved aside.

**Fix.** It also matches which save of that step it was. The manifest had that number already, and now reports and certificates do.

**Test.** `test_the_proof_of_a_steps_second_checkpoint_does_not_clear_the_first_though_they_have_one_name` in `tests/frameworks/test_lightning.py`.

**Cost.** A new field, `earlier_saves`. The other save keeps its mark, as one with another name does, and so does a second save by an older release. The `clean` copy of that step is offered in their place.
