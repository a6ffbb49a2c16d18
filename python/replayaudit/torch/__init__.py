"""Auditing for PyTorch jobs."""
