# Replacing a key could shut out good holders, or let a revoked one back in

**How it showed.** In the ways that the table lists.

**Found by** an independent review of TLS and the operator's tools.

**Cause.** See the table.

**Fix.** 

| how it showed | cause | now |
|---|---|---|
| A cut-off node refused a new key, and agents stayed with it | one node's denial was final | the others are asked, until a majority denies |
| A `revoke --keep` that came late or twice undid a later revocation | only the last entry was checked for a repeat | a repeat of any earlier entry, note included, is refused. That alone missed a request that was never recorded, so a request also says how many entries it follows |
| A second change of the nodes' shared key stopped the service | the advice to restart with the key to keep works only once | it advises a credential of another name |
| The operator kept a key of a second authority | `credentials` made one in silence, and `revoke` did not check | both refuse |
| Replacing one's own key exited with 2 | the node hung up before it answered | the command asks again with the kept key |
| A node with a damaged or old `revoked.json` stayed out | it believed the file | the file has a checksum and a time, and is synced. Until the node has read the ledger, it takes a key that is newer than the file, of a holder that still has a good one |
| An agent ignored the nodes that a job added | it kept its own list if they shared a node | the lists are joined |

A node still stays out if the others changed to keys that were issued before its file was written. It cannot tell those from stolen ones.

**Test.** `TestReplacingKeysShutsOutOnlyWhatIsMeant` in `cmd/replayaudit`, `internal/client/client_test.go` and `internal/credential/copy_test.go`.

**Cost.** A refused call goes to two nodes of three. `revoked.json` has two more keys, which an earlier release takes for holders that do not exist.
