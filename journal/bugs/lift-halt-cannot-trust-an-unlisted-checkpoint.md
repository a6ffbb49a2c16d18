# `lift-halt` could not trust an unlisted checkpoint

**How it showed.** After 4,096 newer checkpoints, it said that the run has none at that path.

**Found by** a list of [the bounds](../the-bounds.md).

**Cause.** It looked only in the judge's list.

**Fix.** The node then reads the run's stream again. It refuses a checkpoint that was disputed or overwritten. The lift carries the certificate, so every node lists it again and `resume` gives it.

**Test.** `TestAnOperatorCanTrustACheckpointThatIsTooOldToBeListed`.

**Cost.** Two fields in the lift's entry. A node of 0.4.0.dev4 trusts the same steps, but does not list the checkpoint. A wrong path costs one read of the stream.
