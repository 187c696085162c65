"""Each test has a folder of its own, and a lab whose processes end with it."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from .lab import Lab


@pytest.fixture(autouse=True)
def _own_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    lab = Lab(tmp_path)
    yield lab
    lab.close()
