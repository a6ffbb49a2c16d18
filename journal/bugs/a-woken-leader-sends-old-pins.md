# A leader that woke from a pause sent old pins

**How it showed.** A leader pinned step 20 and was paused. Its successor pinned a proof of step 10 too. On waking, the first answered the calls that had waited for it with step 20 alone, in 4 tries of 4 with three real nodes. By `Retention.needs`, that lets a job delete its only clean checkpoint. We did not show the deletion itself.

**Found by** an independent review, by reading.

**Cause.** [Pins belong to a term](a-leader-sends-the-pins-of-its-earlier-term.md), but a node hears only after a while that its term is over. A call that appends nothing asked no majority.

**Fix.** Before it sends feedback, a node must have had its lead confirmed by a majority within 100 ms. Otherwise the call goes to the new leader, or fails and is made again. That also covers a leader that is cut off, and the rest of the feedback, such as the named chips.

**Test.** `TestALeaderThatWakesFromAPauseSendsNoOldPins`.

**Cost.** About one round trip among the nodes every 100 ms while agents call, which those calls wait for. It writes nothing. Not measured. The 100 ms go by the node's monotonic clock, so a suspended machine whose clock stood still can use the rest of them.
