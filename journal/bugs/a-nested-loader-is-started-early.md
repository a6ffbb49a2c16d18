# A stateful loader inside another object was started early

**How it showed.** [The fix for such loaders](the-audits-own-reading-changes-the-job.md) left it. The loader shuffled before the script had set its epoch, so the job could get other batches than without the audit.

**Cause.** The audit kept only the loaders that are themselves in `extra` from making an iterator in `state_dict`.

**Fix.** While an object is asked for its state, or given one, those two methods of every subclass of `DataLoader` are wrapped, for that thread. So the loader need not be found, and it does not matter where the object puts its state. A search of the object's attributes would miss closures and globals.

**Test.** `tests/torch/test_nested_loaders.py`.

**Cost.** A walk over those subclasses whenever `extra` is read. An object that looks inside the state of a loader which has not started is refused. A loader that is no `DataLoader` is asked as before.
