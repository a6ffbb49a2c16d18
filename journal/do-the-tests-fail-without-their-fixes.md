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

## The fixes of 0.4.0.dev5

An independent review ran c9037d90's new tests once against d984b150, and compared each failure with its bug's entry. A line that needed a new name was adapted. Five later fixes were undone at c9037d90, and their tests failed too.

| entries | outcome |
|---|---|
| 65 | A test failed for the bug's reason |
| 0 | All tests passed without the fix |
| 4 | Not shown |
| 17 | No new fix |

Not shown: the test of cordoning does not compile on the old code; the fast clock's fix was not undone by itself; and the tests of an empty folder and of `supervise`'s first evidence fail only for a missing message.
An entry often has several fixes, and some of those were not tried, such as 887f6380 and ecbb4026.

It also found the changes to test_pauses.py, test_group.py and test_reopening.py as strict as before. The first two fail with their bugs put back.
