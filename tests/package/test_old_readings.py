"""Finished loops of numerics 8, whose edits of weights this release spells otherwise."""

import json
import tarfile
from pathlib import Path

import pytest

from .old_readings import LOOPS, loop


def is_returned(name: str) -> bool:
    with tarfile.open(Path(__file__).with_name("old_readings.tar.gz")) as archive:
        archive.extractall(filter="data")
    return bool(loop(name, name) == json.loads(Path(f"{name}.json").read_text()))


@pytest.mark.parametrize("name", LOOPS)
def test_its_script_gets_what_it_had_read(name: str, capfd: pytest.CaptureFixture[str]) -> None:
    assert is_returned(name)
    said = capfd.readouterr().err
    assert "returned as it is" in said
    assert name != "a rule" or "computed again" not in said
