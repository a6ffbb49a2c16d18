# A second new node key stopped the service

**How it showed.** Two nodes' keys were replaced in a row, before the first node was restarted. Both were recorded, and no majority was left.

**Found by** an independent review of the operator's tools.

**Cause.** Any node that made a TLS handshake counted as up, even one that was shut out or had lost its files.

**Fix.** It must pass `/readyz`.

**Test.** `TestASecondNodesKeyIsNotReplacedBeforeTheFirstHasItsNewOne`.

**Cost.** Such a revocation waits up to 2 s for a node that is not ready.
