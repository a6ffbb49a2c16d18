"""Attacks on the promises in this folder's promises.md. Most came from independent reviews."""
