"""What a job writes down: evidence in the spool, and checkpoints in the run's folder."""
