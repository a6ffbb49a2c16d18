# On Python 3.11.2 every sharded checkpoint of a framework was tainted

**How it showed.** With Debian 12's own Python, three tests in tests/torch/test_framework.py failed.

**Cause.** That version pickles a member of an enum as a call of `getattr`, which the unpickler of a checkpoint's metadata refused.

**Fix.** Both unpicklers put a function in place of `getattr` that gives only a member of an enum. A pickle can name only the enums that are listed.

**Test.** `test_getattr_is_allowed_only_for_a_member_of_a_listed_enum` in tests/torch/test_pickles.py.

**Cost.** None.
