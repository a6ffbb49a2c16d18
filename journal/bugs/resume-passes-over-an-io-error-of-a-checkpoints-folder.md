# `resume` passed over an I/O error of a checkpoint's folder

**Found by** us, while adding the missing test that `resume` refuses on an I/O error.

**How it showed.** It refused if a file or a note gave EIO. If the folder around the checkpoint did, it gave the path unchecked. That takes a checkpoint outside the run's folder, as a framework's is, since the notes are read first.

**Cause.** Every failure to look at that folder counted as "this machine does not mount it", and the error was dropped.

**Fix.** EIO is passed on, and so refused.

**Test.** `TestResumeRefusesOnAnIOError`. A seccomp filter on one thread makes a system call give a real EIO. A link to a file that cannot be read would not do, as links are refused. Each case fails with the refusals taken out.

**Cost.** `resume` gives no answer until the folder can be read.
