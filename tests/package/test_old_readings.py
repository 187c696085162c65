"""Finished loops of numerics 8, whose edits of weights this release spells otherwise."""

import json
import tarfile
from pathlib import Path

import pytest
from stored import says

from .old_readings import LOOPS, loop


def is_returned(name: str) -> bool:
    with tarfile.open(Path(__file__).with_name("old_readings.tar.gz")) as archive:
        archive.extractall(filter="data")
    return bool(loop(name, name) == json.loads(Path(f"{name}.json").read_text()))


@pytest.mark.parametrize("name", LOOPS)
def test_its_script_gets_what_it_had_read(name: str) -> None:
    with says("returned as it is"):
        assert is_returned(name)
