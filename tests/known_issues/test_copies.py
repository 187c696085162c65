"""Each record of a run has a copy, from which a repair mends it."""

from pathlib import Path

import pytest

from .expecting import fails_with, require
from .faults import with_a_lost_answer
from .lab import Lab
from .models import firing, network


def records_without_a_copy(lab: Lab, machines: int, folder: str, name: str) -> set[str]:
    """After a run in which the write of one record has taken effect, and reported an error."""
    options = [f"--machines={machines}", "--window=10", "--timeout=60"]
    prefix, model = with_a_lost_answer(folder, name), network([firing("E", 200)], [])
    for machine in [lab.launch(model, *options, duration_ms=30, prefix=prefix) for _ in range(machines)]:
        assert machine.wait() == 0, machine.last_words()
    assert Path("struck").exists()
    store = Path(lab.store)
    headers, log, copies = (
        {file.name for file in (store / it).glob("*.json")} for it in ("headers", "log", "log-copies")
    )
    assert headers
    return (headers | log) - copies


@pytest.mark.parametrize("machines", [1, 8])
def test_a_header_gets_its_copy_although_the_answer_to_its_creator_was_lost(lab: Lab, machines: int) -> None:
    lacking = records_without_a_copy(lab, machines, "run-log", "0001.json")
    assert not [it for it in lacking if it.endswith("0000000000.json")]


@fails_with("folder", "log", control="run-log")
def test_a_record_gets_its_copy_although_the_answer_to_its_writer_was_lost(lab: Lab, folder: str) -> None:
    name = "0003.json" if folder == "log" else "0001.json"
    require(not records_without_a_copy(lab, 1, folder, name), "a record has no copy")
