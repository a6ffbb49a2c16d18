"""Reads from the service's answers which network paths are lone suspects."""

import json


def paths_in(status):
    """The cases of a run's status in which three links singled out a chip, oldest first."""
    cases = reversed(status.get("unresolved", ()))
    return [c for c in cases if c["work"].get("kind") == "message" and c.get("lone_suspect")]


def suspected_paths(service, run):
    """The chip and the step of each such case."""
    [status] = json.loads(service.command("status", run, "--json").stdout)["runs"]
    found = [(case["suspects"][0]["name"], case["work"]["step"]) for case in paths_in(status)]
    return sorted(found, key=lambda each: each[::-1])
