# From a linked working folder, `..` led elsewhere

**Who found it.** An independent review of the operator's tools.

**How it showed.** `deliver RUN ../model` wrote beside the link, where no other program looks, and `exports ../out` read another run's list.

**Cause.** Go makes a path absolute by joining it to `$PWD`, and drops `..` by its text.

**Fix.** Each command first sets `$PWD` to the real folder.

**Test.** `TestDotsLeadWhereTheyDoForEveryOtherProgram`.

**Cost.** Jobs and hooks see that `$PWD` too.
