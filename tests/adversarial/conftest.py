"""The options that choose between the short run, which CI makes, and the long one.

They differ only in which tests and seeds they run. A test is equally strict in both.
"""


def pytest_addoption(parser):
    group = parser.getgroup("adversarial tests")
    group.addoption("--seeds", metavar="FIRST-LAST", help="use these seeds in every seeded test")


def pytest_configure(config):
    for marker in (
        "seeds(short, long): the ranges, as FIRST-LAST, for a test that takes `seed` or `seeds`",
        "alone: needs an idle machine, so make runs it after the others, by itself",
    ):
        config.addinivalue_line("markers", marker)


def pytest_generate_tests(metafunc):
    """A test that takes `seed` runs once for each. One that takes `seeds` gets the whole range."""
    if marker := metafunc.definition.get_closest_marker("seeds"):
        options = metafunc.config.option
        text = options.seeds or marker.kwargs["long" if options.long else "short"]
        ends = text.split("-")
        seeds = range(int(ends[0]), int(ends[-1]) + 1)
        if "seeds" in metafunc.fixturenames:
            metafunc.parametrize("seeds", [seeds], ids=[text])
        else:
            metafunc.parametrize("seed", seeds)


def pytest_ignore_collect(collection_path, config):
    """Even listing PyTorch's own operators is slow, and needs the package `expecttest`."""
    return (collection_path.name == "test_operators.py" and not config.option.long) or None
