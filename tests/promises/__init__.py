"""Checks the promises in tests/promises.md against a record of real jobs under faults."""
