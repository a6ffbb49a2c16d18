"""PyTorch jobs."""
