from pathlib import Path

import pytest

from .stores import AWKWARD, run, sources


@pytest.fixture(scope="session")
def awkward(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return run(tmp_path_factory.mktemp("awkward"), AWKWARD, 100, "--ranks", 3, "--window", 30)


@pytest.fixture(scope="session")
def forked(tmp_path_factory: pytest.TempPathFactory, awkward: Path) -> Path:
    return run(tmp_path_factory.mktemp("forked"), AWKWARD, 170, "--from", awkward)


@pytest.fixture(scope="session")
def flood(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """40 million spikes: more than any buffer holds, and more than a report reads."""
    model = {"populations": [sources("fast", 3000, 4000), sources("slow", 8000, 1000)]}
    return run(tmp_path_factory.mktemp("flood"), model, 2000, "--window", 50)
