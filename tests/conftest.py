import pytest

from tests.support.service import running_service


@pytest.fixture
def service(tmp_path_factory):
    """Each test has its own, since a chip that one has named would be refused in the next."""
    with running_service(tmp_path_factory.mktemp("service")) as service:
        yield service
