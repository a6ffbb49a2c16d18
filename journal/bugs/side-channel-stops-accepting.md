# The side channel stopped accepting, or accepted another's callers

**How it showed.** A rejoin once stood still for 25 s, while an old side channel's thread held a connection that never spoke. By reading, one `EMFILE` ended the listener for good.

**Found by** an independent review of the exact library.

**Cause.** `close` freed the listener's descriptor while its thread could be about to accept on it, and a new listener could get that number. And any error ended the loop.

**Fix.** `close` only shuts the listener down, and its own thread closes it. Other errors are followed by a pause. This may also be the cause of the one hang seen in the stand-in's rendezvous, but that was not reproduced.

**Test.** `tests/library/test_side_channel_listener.py`

**Cost.** None.
