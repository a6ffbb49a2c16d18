# `..` led elsewhere from a linked working folder

**Found by** an independent review of the operator's tools.

**How it showed.** In a folder that the shell had reached through a link, `deliver` wrote `../model` beside the link, and `exports ../out` read another run's list.

**Cause.** `filepath.Abs` joins `$PWD`, which keeps the link, and drops `..` as text.

**Fix.** Typed paths go through `storage.Abs`, which resolves links up to the last `..`. The name of a node's high-water mark stays as it was.

**Test.** `TestDotsLeadWhereTheyDoForEveryOtherProgram`.

**Cost.** None.
