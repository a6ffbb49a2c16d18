# Three more caps changed an answer

**How it showed.** After 4,096 withdrawn or suspended checkpoints, the sound one before them was forgotten, and nothing was offered. A run's 1,025th origin was ignored, so a dispute of it withdrew nothing. And past 131,072 attempts, a run's own service told other runs nothing of an early taint.

**Found by** us, while testing [each bound](../the-bounds.md) from both sides.

**Cause.** The index spared checkpoints by their grade alone. The other two lists dropped what did not fit.

**Fix.** The index also spares up to 64 that are sound while the next of their grade is not. Past its last origin a run is in doubt. The note for other runs lists the attempts that a finding reaches from beyond its packed history. A launch's 262,145th chip, which was dropped too, now counts.

**Test.** `internal/judge/caps_test.go`.

**Cost.** While a node reads a long stream, it holds up to 8,192 checkpoints of that run.
