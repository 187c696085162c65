import importlib
import os
import warnings
from pathlib import Path
from typing import Any

import pytest

from .comparing import Both, Script


@pytest.fixture(scope="session")
def simulators() -> tuple[Any, Any]:
    """Ranvier's front and NEST. That is imported first, since the front would take its name."""
    os.environ["PYNEST_QUIET"] = "1"
    theirs = importlib.import_module("nest")
    assert theirs.__name__ == "nest", "an earlier test has imported ranvier.nest, and left it under this name"
    with warnings.catch_warnings(action="ignore"):
        return importlib.import_module("ranvier.nest"), theirs


@pytest.fixture
def nest(simulators: tuple[Any, Any], tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Any:
    monkeypatch.chdir(tmp_path)
    simulators[0].ResetKernel()
    simulators[0].setup(ranks=2, threads=1)
    return simulators[0]


@pytest.fixture
def both(nest: Any, simulators: tuple[Any, Any], tmp_path: Path) -> Both:
    def in_one(simulator: Any, script: Script) -> Any:
        (folder := tmp_path / simulator.__name__).mkdir(exist_ok=True)
        os.chdir(folder)
        simulator.ResetKernel()
        simulator.verbosity = simulator.VerbosityLevel.ERROR
        return script(simulator)

    return lambda script: (in_one(nest, script), in_one(simulators[1], script))
