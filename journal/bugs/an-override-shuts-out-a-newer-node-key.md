# An override shut out a newer node key

**How it showed.** The surviving disk was older than n1's second new key, and n2 was gone. After the override n0 refused n1, so no quorum could record that key. A restore without `--keep` did the same.

**Found by** an independent review of the operator's tools.

**Cause.** The disk's revocations keep an earlier key, and nothing amended them before the cluster started.

**Fix.** Each node reports its key. At an override, or the first start after a restore, the node that starts the cluster keeps each member's key that was issued after its holder's last revocation. That revocation cannot have been meant for it. A holder with no good key stays out.

We weighed keeping every key that a member shows. A node that still had the stolen key would then have made it good again. So an earlier key, and an operator's, are kept only by the new `override --keep`, which the node checks against its authority.

`restore --keep` now checks its credentials against each other and against `--credential`. A backup does not name its authority, so one `--keep` alone, without `--credential`, cannot be checked.

**Test.** `cmd/replayaudit/old_list_test.go`, and `TestAnOverrideKeepsNoKeyThatARevocationMayHaveMeant`. The first form of the override's test failed 5 times in 10, because a certificate has its time in whole seconds.

**Cost.** Two fields in the nodes' reports, which an earlier release ignores, and one flag.
