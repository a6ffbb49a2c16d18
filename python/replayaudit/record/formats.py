"""The version numbers of the file formats that this release writes. See docs/upgrades.md.

It reads these and older ones. A file without a number is of format 1. The Go side has the same
numbers in internal/version.
"""

SPOOL = 1
EVIDENCE = 1
MANIFEST = 1
BUNDLE = 1
