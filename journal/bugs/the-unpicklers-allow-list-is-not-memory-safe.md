# A checkpoint could make the unpickler follow any pointer

**How it showed.** A file of 1 KiB called `numpy.ndarray` with the object type and bytes of its own. Loading it ended in SIGSEGV.

**Cause.** `ndarray` and `dtype` themselves were allowed, and a pickle may call what is allowed with any arguments, and set its state. Some frameworks allow them for the whole process too.

**Fix.** The pickle gets stand-ins under those names (torch/checkpoint/arrays.py), which accept only booleans and numbers, and take nothing from a dtype's state but its byte order. What else allows NumPy's constructors is set aside during the load.

**Test.** `test_a_pickle_cannot_make_an_array_of_pointers` and `test_numeric_arrays_come_back_as_they_were` in tests/torch/test_pickles.py.

**Cost.** Arrays of strings, objects or records in `extra` are refused at the first checkpoint, even with `add_safe_globals`.

**Found by an independent review.** The stand-ins stayed in place inside an object that can be called, such as a schedule. And if a script had allowed `getattr`, chance decided
between that and its stand-in. `test_arrays_come_back_inside_an_object_that_can_be_called` and `test_getattr_stays_allowed_if_the_script_allows_it` show both mended.
Arrays of text or dates stay refused, even if the script allows their type.
