"""Attacks on the promises in tests/promises.md. Most came from independent reviews."""
