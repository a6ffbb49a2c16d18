"""Tiny exact jobs whose workers are threads, so that a fault can strike at any call."""
