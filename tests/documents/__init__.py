"""The documents' links, paths and commands."""
