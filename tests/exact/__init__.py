"""Exact integer jobs, on the stand-in trainer."""
