"""A copy of a live run that another tool has made is a run."""

import contextlib
import functools
import itertools
import json
import shutil
import signal
from collections.abc import Callable, Sequence
from pathlib import Path

import pytest
from known_issues.lab import QUIET, RANVIER, Lab, call, ranvier
from known_issues.models import pair

import ranvier as rv

LOG = ["run-log", "headers", "log"]


def copy(*folders: str) -> None:
    for folder in folders:
        if Path("store", folder).is_dir():
            shutil.copytree(Path("store", folder), Path("backup", folder))


def loop(store: str, before_trial: Callable[[int], object] = lambda _: None) -> str:
    """Each of its trials has inputs, and begins an epoch."""
    model = rv.Model.from_dict(pair(20))
    with rv.Simulation(model, store, window=10, **QUIET) as simulation:
        for trial in range(7):
            before_trial(trial)
            simulation.advance(10)
            model.populations["A"].set(I_e=10 * trial + 1)
            simulation.run(20)
            model.set("projections.0.weight", -11 - trial)
    return rv.open(store).digest


def back_up_loop(order: Sequence[str]) -> str:
    """The loop takes a trial after each folder. Gives its digest."""
    turns = [[], LOG, *([folder] for folder in order), ["log-copies", "provenance"], []]
    return loop("store", lambda trial: copy(*turns[trial]))


@pytest.mark.parametrize("order", [*itertools.permutations(["inputs", "spikes", "state"])], ids="-".join)
def test_a_backup_of_a_live_loop_is_read_repaired_and_resumed(order: Sequence[str]) -> None:
    digest = back_up_loop(order)
    for name in "repaired", "extended":
        shutil.copytree("backup", name)
    assert ranvier("spikes", "store").startswith(ranvier("spikes", "backup"))
    ranvier("verify", "--repair", "repaired")
    ranvier("run", "extended", "--out=extended", "--duration=250", "--threads=1")
    assert loop("backup") == loop("repaired") == digest
    for name in "backup", "repaired", "extended":
        assert call("verify", name).stderr == ""


@pytest.mark.parametrize("machines", [1, 3])
@pytest.mark.parametrize("copies_come_last", [False, True])
def test_a_backup_of_a_live_run_resumes_as_it_is(lab: Lab, copies_come_last: bool, machines: int) -> None:
    """A commit during the copy deletes the state that the copied log names."""
    machine = lab.launch(pair(20), "--window", 100, "--timeout", 600)
    lab.wait_for(lab.committed)
    first = LOG + ["log-copies"] * (not copies_come_last)
    unfinished = shutil.ignore_patterns("*~*")
    machine.send(signal.SIGSTOP)
    for name in first:
        shutil.copytree(lab.store / name, Path("backup", name), ignore=unfinished)
    copied = lab.committed()
    machine.send(signal.SIGCONT)
    # The name of a part has its step after the run's identity.
    lab.wait_for(lambda: all(int(it.name.split("-")[1]) > copied for it in lab.store.glob("state/*/*.part")))
    machine.kill()
    late = ["state"] * copies_come_last
    shutil.copytree(lab.store, "backup", ignore=lambda *_: first + late, dirs_exist_ok=True)

    end_ms = lab.committed() / 10 + 200
    expected = lab.run(pair(20), duration_ms=end_ms)["spike_digest"]
    lab.store = Path("backup")
    options = "--machines", machines, "--min-machines", machines, "--timeout", 600
    launches = [lab.launch(pair(20), *options, duration_ms=end_ms) for _ in range(machines)]
    assert [(it.wait(), it.last_words()) for it in launches if it.wait()] == []
    assert any(it.says("lacks its state") for it in launches)
    assert json.loads(ranvier("verify", "backup", "--json"))["spike_digest"] == expected


def test_a_repair_takes_a_backup_whose_copies_were_made_before_an_epoch_began(lab: Lab) -> None:
    """A run that has lost its last launch looks the same, so the repair deletes no later part."""
    lab.run(pair(20), "--window=10", duration_ms=50)
    copy(*LOG, "log-copies")
    for end_ms in 70, 100:
        expected = lab.run(pair(20), "--window=10", duration_ms=end_ms)["spike_digest"]
    copy("spikes", "state")
    parts = set(Path("backup").glob("s*/epoch-[23]/*"))
    assert "--repair backup" in call("verify", "backup").stderr.replace(f"{lab.folder}/", "")
    repair = call("verify", "--repair", "backup")
    assert (repair.returncode, "a later launch" in repair.stderr) == (0, True), repair.stderr
    assert len(parts) == 6
    assert parts == set(Path("backup").glob("s*/epoch-[23]/*"))

    lab.store = Path("backup")
    lab.run(pair(20), "--window=10", duration_ms=60)
    assert call("verify", "backup").stderr == ""
    assert lab.run(pair(20), "--window=10", duration_ms=100)["spike_digest"] == expected
    assert call("verify", "backup").stderr == ""


def test_a_backup_that_is_unpacked_over_a_killed_deletion_is_named_and_left_whole(lab: Lab) -> None:
    """The store is then, file for file, that of a deletion which was killed before its first file."""
    lab.run(pair(20), duration_ms=20)
    spikes, name = ranvier("spikes", "store"), ranvier("remove", "store").strip()
    shutil.copytree("store", "backup")
    header = f"{name}-0000000000.json"
    killing = ["strace", "-fqq", "-o", "trace", "-P", header, "-e", "inject=unlinkat:signal=KILL"]
    assert lab.start(*killing, RANVIER, "remove", "store", "--retired", name).wait() != 0
    shutil.copytree("backup", "store", dirs_exist_ok=True)
    assert "the rest of a deleted run" in call("remove", "store", "--retired").stdout
    lab.run(pair(20), "--seed=2", duration_ms=20)
    shutil.rmtree("store/run-log")
    ranvier("restore", "store", name)
    assert ranvier("spikes", "store") == spikes


def test_a_backup_whose_log_was_copied_while_the_run_committed_resumes(lab: Lab) -> None:
    """The run is never paused, and commits between any two folders."""
    machine = lab.launch(pair(20), "--window", 100, "--timeout", 600)
    lab.wait_for(lab.committed)
    for name in [*LOG, "state", "spikes", "log-copies"]:
        before = lab.committed()
        for file in sorted((lab.store / name).rglob("*")):
            target = Path("backup", file.relative_to(lab.store))
            target.parent.mkdir(parents=True, exist_ok=True)
            if file.is_file() and "~" not in file.name:
                with contextlib.suppress(FileNotFoundError):
                    shutil.copyfile(file, target)
        lab.wait_for(functools.partial(lambda step: lab.committed() > step, before))
    machine.kill()
    end_ms = lab.committed() / 10 + 200
    expected = lab.run(pair(20), duration_ms=end_ms)["spike_digest"]
    lab.store = Path("backup")
    assert lab.run(pair(20), duration_ms=end_ms)["spike_digest"] == expected
    assert call("verify", "backup").stderr == ""
