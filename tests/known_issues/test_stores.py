"""What a store says of its launches and its losses."""

import json
import shutil
from pathlib import Path

import pytest

import ranvier as rv

from .expecting import fails_with, refusal, require
from .lab import QUIET, Lab, call, ranvier
from .models import pair


@fails_with("is_copied_late", True, control=False)
def test_a_resumed_backup_lists_only_its_own_launches(lab: Lab, is_copied_late: bool) -> None:
    lab.run(pair(20), duration_ms=10)
    shutil.copytree("store", "backup")
    lab.run(pair(20), "--window=7", duration_ms=20)
    if is_copied_late:
        shutil.copytree("store/provenance", "backup/provenance", dirs_exist_ok=True)
    lab.store = Path("backup")
    lab.run(pair(20), duration_ms=30)
    launches = json.loads(ranvier("status", "backup", "--json"))["launches"]
    require(not any("--window=7" in launch["command"] for launch in launches), launches)


def lose_last_launch(lab: Lab) -> None:
    lab.run(pair(20), "--keep-state-at=10", duration_ms=10)
    kept = set(lab.store.glob("log*/*"))
    lab.run(pair(20), duration_ms=20)
    for record in set(lab.store.glob("log*/*")) - kept:
        record.unlink()


@fails_with("command", "run store --from=store --out=fork --duration=30 --threads=1", control="spikes store")
def test_a_fork_warns_that_its_parent_has_lost_a_launch(lab: Lab, command: str) -> None:
    lose_last_launch(lab)
    done = call(*command.split())
    require("a later launch" in done.stderr, done.stderr)


@pytest.mark.filterwarnings("ignore")
@fails_with("store", "saved", control="store")
def test_a_saved_run_still_lacks_its_lost_launch(lab: Lab, store: str) -> None:
    lose_last_launch(lab)
    rv.open("store").save("saved")
    state = json.loads(ranvier("status", store, "--json"))["state"]
    require(state != "finished", state)


@fails_with("pattern", "provenance/*-failed-*", control="provenance/*.json")
def test_verify_names_a_damaged_note_of_a_failed_call(pattern: str) -> None:
    model = rv.Model()
    growing = rv.NeuronModel("own", "dx/dt = a*x/ms : 1", params={"a": 0}, initial="x = 1", method="euler")
    cell = model.add_population("X", 1, growing)
    with rv.Simulation(model, "store", **QUIET) as simulation:
        simulation.run(20)
        cell.set(a=100)
        assert refusal(lambda: simulation.run(100))
        cell.set(a=0)
        simulation.run(10)
    min(Path("store").glob(pattern)).write_text("x")
    require(call("verify", "store").returncode == 1, "verify passes")
