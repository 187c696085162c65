"""Each test has a folder and a model of its own. They share one finished run."""

from collections.abc import Iterator
from pathlib import Path

import matplotlib
import matplotlib.pyplot as plt
import pytest

import ranvier as rv

from .support import column

matplotlib.use("agg")


@pytest.fixture
def model() -> rv.Model:
    return column()


@pytest.fixture(scope="session")
def finished(tmp_path_factory: pytest.TempPathFactory) -> rv.Run:
    return rv.run(column(), tmp_path_factory.mktemp("finished"), 200, window=50, threads=1, progress=False)


@pytest.fixture(autouse=True)
def _own_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    monkeypatch.chdir(tmp_path)
    yield
    plt.close("all")
