"""`replayaudit estimate`: what the audit would cost a large job, found without its hardware."""
