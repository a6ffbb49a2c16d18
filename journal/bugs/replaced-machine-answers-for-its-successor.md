# A replaced machine answered for its successor, and a verdict was lost

**How it showed.** An independent tester of the operator's tools found it. n2 was replaced at a new address, as the guide says. While n1 was down, n0 and the new n2 acknowledged a verdict.
After a power cut n0 came back empty, n1 intact, and the old n2 booted before the new one. The three started from n1's disk, and `check` cleared the named host.

**Cause.** Reports were kept by name, and taken from any address known for that name, here from a `--cluster` that had not been corrected. So the old machine's disk was compared in the member's place.
The leader likewise moved n2 back to the old machine whenever the new one missed a poll.

**Fix.** A cold start takes a voter's answer from the address in the best disk's roster, and prefers that answer to any other. From another address it takes one only with a disk of this ledger, and only if no earlier roster had the node there.
So a cluster can still be renumbered with its disks, and a lone node can still get a peer port. The leader admits a node only at the roster's address.

**Tests.** The three in `internal/ledger/replaced_test.go`. Each failed before.

**Cost.** While there is a quorum, a node at a new address always needs `ledger add`, as the guide said; it used to be let in once the leader's `--cluster` had that address.
Without a quorum, a node on an empty disk at a new address needs an override, and so does one that goes back to an address that it had left. The Helm chart's addresses never change.
A waiting node's report has a new field, `former`. The node with the best disk decides, so the fix holds once every node is upgraded.

**What it assumes.** Some disk that answers must know of the replacement. One of the nodes that recorded it does, while bad disks are a minority. A replaced machine that is switched on counts among those disks.

**Long open, and now mended by [a high-water mark](../a-high-water-mark-outside-the-disk.md).** With one disk lost and another taken back to before the replacement, the old machine completes a cold start, where its successor would have saved every entry.
The three then hold just what they would if the replacement had never happened, and that cluster must start, so no rule can tell. We tried to get there with one bad disk, by replacing a running node while another was down: `ledger add` refuses that.

**Further attempts.** We went through all that could still know of the replacement.

| Who knows | Outcome |
|---|---|
| One corrected `--cluster` | Mended: [the cold start waits](cold-start-overlooks-a-listed-successor.md) |
| The successor, if it is on | Mended. It says in its polls that it has been a member. A node that has lately heard that reports it as `namesakes`, and the cold start waits until the replaced machine is stopped. `TestASuccessorThatCallsIsHeededThoughNoDiskOrCommandLineKnowsIt` |
| Nobody; refuse every cold start with a lost disk | Tried, and undone: five tests failed, since a cluster must start by itself with one disk lost |
| Agents | Not built. They call only once the cluster has started, and none need be running, so they could report the loss but not prevent it |

**Why we thought that no more was possible.** What is left needs a successor that is off or cut off, two bad disks of three, and no corrected list. Every byte and message is then that of a power cut before the replacement, with one disk lost. A rule that refuses the one refuses the other. See also [a later rule](../a-node-that-cannot-know-does-not-act.md).
