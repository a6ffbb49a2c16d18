"""The version numbers of the file formats that this release writes. See docs/operations.md.

It reads these and older ones. A file without a number is of format 1. The Go side has the same
numbers in internal/version.
"""

SPOOL = 1
EVIDENCE = 1
MANIFEST = 1
BUNDLE = 2

#: How the fingerprints in claims are taken. Claims of two formats must never be compared, since
#: right answers would differ. So this one alone must be equal, and the Go side has no part in it.
CLAIMS = 2
