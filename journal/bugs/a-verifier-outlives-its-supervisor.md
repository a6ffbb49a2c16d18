# A verifier's workers outlived `supervise --verify`

**How it showed.** With a shell script as the command, they ran on after the supervisor got SIGKILL, or SIGTERM if the script handles that.

**Found by** an independent review of the operator's tools.

**Cause.** Only the job had a keeper. A verifier's command got one signal, and only the shell was waited for.

**Fix.** A supervised verifier runs under a keeper too.

**Test.** `TestASupervisedVerifiersWorkerEndsThoughItIgnoresSIGTERM`.

**Cost.** One more process for each proof.
