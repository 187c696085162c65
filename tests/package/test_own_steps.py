"""A script gets only steps that its own inputs have computed, whoever else has been at its store."""

import contextlib
import json
import os
import re
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from disturbing import await_end, command, descendants

import ranvier as rv
from ranvier import _session

from .test_edits import QUIET, one_listed_synapse


def cell_with(current: float) -> tuple[rv.Model, rv.Population]:
    model = rv.Model()
    return model, model.add_population("E", 1, params={"I_e": current})


@contextlib.contextmanager
def losing_machines() -> Iterator[None]:
    """Kills at its end all processes that were started within it."""
    others = set(descendants(os.getpid()))
    yield
    machines = [it for it in descendants(os.getpid()) if it not in others]
    assert machines
    for pid in machines:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    await_end(machines)


@pytest.mark.parametrize("overwrite", [False, True])
@pytest.mark.parametrize("current", [400, 2000])
def test_a_longer_run_that_is_restored_between_two_calls_is_compared(current: float, overwrite: bool) -> None:
    def script(store: str) -> list[float]:
        model, cell = cell_with(400)
        with rv.Simulation(model, store, overwrite=overwrite, **QUIET) as simulation:
            simulation.run(200)
            if store == "store":
                assert command("restore", store).returncode == 0
            cell.set(I_e=current)
            return list(simulation.advance(300).times)

    longer = rv.run(cell_with(400)[0], "store", 400, **QUIET)
    rv.remove("store")
    if current == 400 or overwrite:
        assert script("store") == script("calm")
    else:
        with pytest.raises(rv.DifferentRunError, match="other inputs at 200 ms"):
            script("store")
        assert rv.open("store").digest == longer.digest
    assert command("verify", "store", "--sample=1").returncode == 0


@pytest.mark.parametrize("until", [150, 200, 250])
def test_a_loop_is_refused_after_another_launch_has_taken_its_steps_without_its_inputs(until: float) -> None:
    model, cell = cell_with(400)
    simulation = rv.Simulation(model, "store", window=100_000, **QUIET)
    with losing_machines():
        simulation.run(100)
        simulation.advance(10)
        cell.set(I_e=2000)
        simulation.advance(90)
    assert command("run", "store", "--out=store", f"--duration={until}").returncode == 0
    for call in lambda: simulation.advance(100), lambda: simulation.run(100), simulation.close:
        with pytest.raises(rv.DifferentRunError):
            call()
    assert rv.open("store").digest == rv.run(cell_with(400)[0], until, **QUIET).digest


@pytest.mark.parametrize("overwrite", [False, True])
@pytest.mark.parametrize("call", ["get", "advance", "run", "close"])
def test_a_new_model_does_not_hide_that_another_launch_has_taken_the_steps_before_it(
    call: str, overwrite: bool
) -> None:
    model, cell = cell_with(400)
    simulation = rv.Simulation(model, "store", window=100_000, overwrite=overwrite, **QUIET)
    with losing_machines():
        simulation.run(100)
        cell.set(V_m=-50)
        simulation.advance(50)
    assert command("run", "store", "--out=store", "--duration=200").returncode == 0
    model.set("rate_limit", 900)
    with pytest.raises(rv.DifferentRunError):
        getattr(simulation, call)(*{"get": (cell, "V_m"), "close": ()}.get(call, (100,)))
    with contextlib.suppress(rv.DifferentRunError):
        simulation.close()
    assert rv.open("store").digest == rv.run(cell_with(400)[0], 200, **QUIET).digest


def test_a_new_model_follows_the_same_steps_of_another_launch() -> None:
    model, _ = cell_with(400)
    with rv.Simulation(model, "store", window=100_000, **QUIET) as simulation:
        with losing_machines():
            simulation.run(100)
            simulation.advance(50)
        assert command("run", "store", "--out=store", "--duration=200").returncode == 0
        model.set("rate_limit", 900)
        times = simulation.run(100).spikes().times
    assert list(times) == list(rv.run(cell_with(400)[0], 250, **QUIET).spikes().times)


@pytest.mark.parametrize("other", ["a new run", "a backup"])
def test_a_loop_does_not_go_on_in_another_run_of_the_same_length(other: str) -> None:
    model, cell = cell_with(400)
    simulation = rv.Simulation(model, "store", window=100_000, **QUIET)
    with losing_machines():
        simulation.run(100).save("other") if other == "a backup" else simulation.run(100)
        simulation.advance(10)
        cell.set(I_e=2000)
        simulation.advance(90)
        assert simulation.results.committed == 200
    digest = rv.run(cell_with(400)[0], "other", 200, **QUIET).digest
    if other == "a backup":
        Path("store").rename("aside")
        Path("other").rename("store")
    else:
        cell_with(400)[0].save("model.json")
        assert command("remove", "store", "--force").returncode == 0
        assert command("run", "model.json", "--out=store", "--duration=200").returncode == 0
    with pytest.raises(rv.RanvierError):
        simulation.advance(100)
    with contextlib.suppress(rv.RanvierError):
        simulation.close()
    assert rv.open("store").digest == digest


@pytest.mark.parametrize("is_extended", [False, True])
def test_only_its_own_steps_give_way_after_a_call_that_was_cut_short(
    is_extended: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupt_after_a_commit(machines: _session._Machines, line: str) -> None:
        show(machines, line)
        if line.startswith("{") and json.loads(line).get("committed_ms", 0) > 100:
            raise KeyboardInterrupt

    (model, cell), show = cell_with(400), _session._Machines.show
    with rv.Simulation(model, "store", **QUIET) as simulation:
        simulation.run(100)
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):  # noqa: PT012
            patch.setattr(_session._Machines, "show", interrupt_after_a_commit)
            simulation.run(1e8)
        if is_extended:
            until = rv.open("store").committed + 5000
            assert command("run", "store", "--out=store", f"--duration={until}").returncode == 0
        cell.set(I_e=900)
        with pytest.raises(rv.DifferentRunError) if is_extended else contextlib.nullcontext():
            simulation.run(100)
    assert len(rv.open("store").status()["retired"]) == (not is_extended)


def first_inputs(store: str, *, is_fork: bool, ends_early: bool = False) -> list[float]:
    """Reads, changes the model, and runs. If it `ends_early`, its first window is too long to end."""
    options: dict[str, Any] = {"window": 1e8} | ({"start_from": "parent"} if is_fork else {})
    with rv.Simulation(model := one_listed_synapse(), store, **QUIET | options) as simulation:
        simulation.set_weights(np.array([2 * simulation.weights().weight[0]]))
        model.populations["E"].set(I_e=simulation.get("E", "V_m") + 700)
        return list(simulation.run(1e8 if ends_early else 50).spikes().times)


@pytest.mark.parametrize("is_fork", [False, True])
def test_a_script_that_reads_before_its_first_step_goes_on_from_a_run_without_commits(
    is_fork: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupt_once_begun(machines: _session._Machines, line: str) -> None:
        show(machines, line)
        if any(
            re.search(r'"until": ?10000\d{5}\b', it.read_text()) for it in Path("store/log").glob("*.json")
        ):
            raise KeyboardInterrupt

    rv.run(one_listed_synapse(), "parent", 10, **QUIET)
    show = _session._Machines.show
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):  # noqa: PT012
        patch.setattr(_session._Machines, "show", interrupt_once_begun)
        first_inputs("store", is_fork=is_fork, ends_early=True)
    assert rv.open("store").committed == 10 * is_fork
    assert first_inputs("store", is_fork=is_fork) == first_inputs("calm", is_fork=is_fork) != []
    assert rv.open("calm").status()["retired"] == []


def test_a_script_that_has_ended_between_two_changes_before_its_first_step_goes_on() -> None:
    def script(store: str, sizes: list[int]) -> int:
        with rv.Simulation(model := one_listed_synapse(), store, **QUIET) as simulation:
            for size in sizes:
                simulation.weights()
                model.add_population(f"of {size}", size, params={"I_e": 900})
            return len(simulation.run(50).spikes()) if len(sizes) == 3 else 0

    script("store", [1, 2])
    assert script("store", [1, 2, 3]) == script("calm", [1, 2, 3]) > 0
