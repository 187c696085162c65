"""The fixtures of the known issues also serve the tests of those that were mended."""

from collections.abc import Iterator

import pytest
from known_issues.conftest import _own_folder, bucket, lab
from known_issues.lab import Lab

from .relay import Relay

__all__ = ["_own_folder", "bucket", "lab"]


@pytest.fixture
def relay(lab: Lab) -> Iterator[Relay]:
    relay = Relay(lab.folder)
    yield relay
    relay.close()
