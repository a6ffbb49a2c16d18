"""The options that choose between the short run, which CI makes, and the long one."""

import pytest


def pytest_addoption(parser):
    group = parser.getgroup("adversarial tests")
    group.addoption(
        "--long",
        action="store_true",
        help="use the long ranges of seeds, and add the slow tests and those with time limits",
    )
    group.addoption("--seeds", metavar="FIRST-LAST", help="use these seeds in every seeded test")


def pytest_configure(config):
    for marker in (
        "seeds(short, long): the ranges, as FIRST-LAST, for a test that takes `seed` or `seeds`",
        "slow: takes too long for CI, so it runs only with --long",
        "timed: a busy machine could fail it, so it runs only with --long",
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


def pytest_collection_modifyitems(config, items):
    def only_long(item):
        return item.get_closest_marker("slow") or item.get_closest_marker("timed")

    if not config.option.long:
        config.hook.pytest_deselected(items=[item for item in items if only_long(item)])
        items[:] = [item for item in items if not only_long(item)]


@pytest.fixture
def long_run(request):
    return request.config.option.long
