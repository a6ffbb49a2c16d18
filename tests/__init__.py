"""All the Python tests; README.md in this folder is the guide."""
