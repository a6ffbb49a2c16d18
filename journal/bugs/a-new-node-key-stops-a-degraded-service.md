# A new node key stopped a degraded service

**How it showed.** With n2 paused, `revoke node-n1 --keep NEW` was recorded, and the service stopped until n2 was back.

**Found by** an independent review of the operator's tools.

**Cause.** One node may be shut out until it has its new key, but nodes that did not answer were not counted.

**Fix.** The revocation is refused if the silent nodes and the refused one leave no majority. The silent node's own key can still be replaced.

**Test.** `TestANodesKeyIsNotReplacedIfThatLeavesNoMajority`.

**Cost.** A leaked node key stays good until the silent node is back, or removed.
