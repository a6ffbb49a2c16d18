"""Hostile scenarios for `replayaudit drill`, checked by code that shares nothing with it."""
