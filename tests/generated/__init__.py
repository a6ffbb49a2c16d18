"""Jobs with stock options that are drawn in pairs. See tests/README.md."""
