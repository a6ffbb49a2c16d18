"""Attacks on the promises in docs/promises.md. Most came from independent reviews."""
