"""`--long` adds the tests that CI has no time for, and the long ranges of seeds."""


def pytest_addoption(parser):
    parser.addoption("--long", action="store_true", help=__doc__)


def pytest_configure(config):
    config.addinivalue_line("markers", "slow: takes too long for CI, so it runs only with --long")


def pytest_collection_modifyitems(config, items):
    if not config.option.long:
        config.hook.pytest_deselected(items=[i for i in items if i.get_closest_marker("slow")])
        items[:] = [item for item in items if not item.get_closest_marker("slow")]
