# The leads of the ledger and the tools

The independent reviews for 0.4.0.dev4 left these untried.

| lead | outcome |
|---|---|
| A raft log is overwritten in place | Real, and [mended](bugs/an-overwritten-log-goes-unnoticed.md) |
| Two snapshots of one index stop a node | Real if etcd's two renames race, which we staged. Mended there too |
| A node without descriptors drops raft's messages | Real. Mended there too |
| `restore --keep` checks no authority | Real. [Mended](bugs/an-override-shuts-out-a-newer-node-key.md), unless it is the only credential given |
| A command misses a new `doubtful/` on NFS | Real by nfs(5), and [mended](bugs/nfs-hides-a-new-note-from-a-restart.md) |
| A restore loses a verdict and its repair | [Mended](bugs/supervise-retries-a-chip-that-only-the-folder-convicts.md) |
| A node acknowledges without its files or database | [Mended before](bugs/a-node-without-files-stays-in-its-cluster.md) |
| `revoke` of a node's key reports no answer | [Mended before](bugs/a-revocation-calls-healthy-nodes-silent.md) |
| The prolog passes a host if `check` exits with 2 | It must, or one bad setting would drain the fleet. [It logs an error](bugs/an-unchecked-prolog-is-silent.md) |
| An unreadable `training` passes for none | [Mended before](bugs/an-unreadable-record-of-training-passes-for-none.md) |
| A job's agent keeps a revoked key | [Mended before](bugs/a-jobs-agent-keeps-a-revoked-key.md) |
| A leftover `agent.credential` blocks a service without TLS | [Mended](bugs/leftover-credential-blocks-a-plain-service.md) |
| Repeated deliveries use up a hook's limit | Mended before: `TestADeliveryThatAnUpgradeRepeatsHoldsUpNoNewVerdict` |

## The dashboard's tests

We ran `cmd/replayaudit/dashboard_truth_test.go` in Chromium with the page of 25607662, letting it go on after each miss. Each of [the ten faults](bugs/the-dashboard-shows-another-runs-answer.md) failed its own check. CI installs Chromium, and stops if it cannot.

## A case that stays under TLS

"Claimed and gone" has a stranger pose as a moved run, with a wrong token. Without TLS it does put the heirs in doubt. We left that: anyone can there, by naming their chips, and doubt is the safe side.
