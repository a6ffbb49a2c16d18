"""The training state that a rank holds, and the checkpoints that give it back bit for bit."""
