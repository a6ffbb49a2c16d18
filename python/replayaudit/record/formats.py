"""The formats that this release writes, and the newest that it reads. See docs/upgrades.md.

The command has the same numbers in internal/version. Whatever has no number is of format 1.
"""

SPOOL = 1
EVIDENCE = 1
MANIFEST = 1
BUNDLE = 1
