# A damaged call was repeated on the damaged connection

**How it showed.** Under load, `TestNoFlippedBitChangesAnAnswer` once got "unavailable" in place of the service's refusal.

**Cause.** A flipped bit in an answer's length ended it early. The connection went back to the pool, the call was repeated on it, and the rest of the first answer was read as the second.

**Fix.** The client closes its idle connections before it repeats a call.

**Test.** `TestADamagedCallIsRepeatedOnANewConnection` in cmd/replayaudit/damage_test.go.

**Cost.** New connections after a damaged call.
