# Do the tests fail without their fixes?

Many tests of 0.4.0.dev4 were written after their fixes, and nobody had seen them fail. So we took each of its 138 commits that change the source, put the parent's source back, and ran the tests that the commit adds or changes.

| commits | outcome |
|---|---|
| 107 | A test failed |
| 12 | The Go tests did not compile. With the new declarations kept and the old bodies put back, a test failed or crashed |
| 3 | A test failed once the fix was undone by hand: two rules of revocations, and a `~` in an option |
| 2 | **No test showed the fix.** A model's note of its run could be uploaded, and connections could be cut at the limit of open files. Each now has a test that fails without it |
| 1 | `doctor`'s check of locks is tested, but not that `doctor` calls it |
| 3 | Not shown. They finish earlier fixes: two of what a proof gives back, and one of a Lightning job that names its folder |
| 10 | They mend no bug: comments, versions, a split file, or tests |

A commit often holds several fixes, and we stopped at its fourth failure. So this does not show that every single fix has such a test. A Python test may also have failed only for a name that the old source lacks.

The new test of the limit then failed once in 15 runs. One rank closed its group while the other was still joining, which rightly gave a lost peer. Two older tests beside it had the same race. All three now wait until both ranks have joined.
