"""Checks each call of a training step while it runs."""
