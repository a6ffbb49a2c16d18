# Who took part in an attempt was guessed from certificates

**Found by** an independent review of the ledger and the judge.

**How it showed.** In four ways. A healthy run that was first audited in mid-run was in doubt for good, once any chip had been named. A named chip's steps were offered after a later start had moved a lost start's checkpoint aside, and after a part of a list of 4,096 chips was lost. And a host that had sat out one start could not be cleared, since that start's log did not list it.

**Cause.** The judge took every certificate as proof that its attempt's whole list of chips had come, took an attempt without a list for a lost one, and charged a chip with every attempt from its first to its last.

**Fix.** A launch says how many chips it has, and a certificate records the launch that came with it. An attempt is heard only once that list is whole. The checkpoint that a run began from says that no chip took part. A chip is not in doubt for the heard attempts that it sat out. Numbers that a launch passed over are not its attempts: the model found that, with a job that woke after starts whose lists were lost. Certificates of earlier releases lack the launch, and still count for the last one before them.

**Test.** `internal/judge/unheard_starts_test.go`. Its model knows each attempt's chips: lost records may only widen a doubt, and without loss doubts are exact.

**Cost.** Four fields that earlier releases ignore. While another run accuses a chip, a certificate waits up to 10 s for the rest of its list.
