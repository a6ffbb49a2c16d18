"""Lets an expected failure fail for its stated reason only, and not for a crash or a hang."""


class StillOpenError(Exception):
    pass


def promise(holds: object) -> None:
    if not holds:
        raise StillOpenError
