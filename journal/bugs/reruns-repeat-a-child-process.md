# Reruns repeated a child process's work

**How it showed.** A marked function had a shell add a line to a file, and the loop scaled its batch by that file's size. With the audit the job ended on other bits, without a word.

**Found by** an independent review of the known bugs. We had listed it as having no fix, since the audit cannot see what a child does.

**Cause.** It need not see that. It can hear the child start, and did not listen.

**Fix.** `subprocess`, `os.system` and `os.posix_spawn` in the marked function end its reruns, as a write to a file does. Compilers, imports, logs and frameworks are let pass in the same way.
A process that only a replay starts, as on a timer, ends reruns too, but does not get the job refused.

**What is left.** A bare `os.fork`, and settings inside Python or PyTorch such as the recursion limit. There is no list of those that ends.

**Test.** `test_a_count_that_a_child_process_keeps_keeps_the_jobs_bits`

**Cost.** Such a job has only samples of single calls. Four more functions are swapped for each run of the gradient.
