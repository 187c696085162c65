"""Scripts that overwrite, in a job that Slurm starts again."""

import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

import ranvier as rv

QUIET: dict[str, Any] = {"threads": 1, "progress": False}

Starting = Callable[[int], None]


@pytest.fixture
def start(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Starting:
    """Begins the start of a job that has been requeued so often."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))

    def begin(restarts: int) -> None:
        monkeypatch.setenv("SLURM_JOB_ID", "7")
        monkeypatch.setenv("SLURM_RESTART_COUNT", str(restarts))

    return begin


def learning() -> rv.Model:
    model = rv.Model()
    cells = model.add_population("E", 2, params={"I_e": 900})
    model.connect(cells, cells, rv.AllToAll(), weight=1, delay=1, synapse_model="stdp_synapse")
    return model


def stages(
    *currents: float, between: Callable[[rv.Run], object] = lambda _: None, **options: Any
) -> list[rv.Run]:
    simulation = rv.Simulation(learning(), "store", overwrite=True, **QUIET, **options)
    results = [simulation.run(20)]
    between(results[0])
    for current in currents:
        simulation.model.populations["E"].set(I_e=current)
        results.append(simulation.run(20))
    return results


@pytest.mark.parametrize("launcher", [[], ["env"]])
def test_what_uses_the_store_between_two_stages_gets_the_earlier(
    start: Starting, launcher: list[str]
) -> None:
    found: list[tuple[float, int, str]] = []

    def use(_: rv.Run) -> None:
        copy = shutil.copytree("store", f"copy{len(found)}")
        baseline = rv.run("store", 30, **QUIET)
        found.append((rv.Run(copy).committed, len(rv.Run("store").spikes().times), baseline.digest))

    for restarts in range(2):
        start(restarts)
        stages(2000, between=use, launcher=launcher)
    assert found[0][0] == 20
    assert found[1] == found[0]


def test_a_later_stage_may_differ_from_one_start_to_the_next(start: Starting) -> None:
    expected = stages(3000)[-1].digest
    start(0)
    stages(2000)
    start(1)
    assert stages(3000)[-1].digest == expected


def test_it_still_puts_several_simulations_with_one_first_stage_into_one_store(start: Starting) -> None:
    digests = []
    for restarts, currents in enumerate([[2000], [2000, 3000], [2000, 3000]]):
        start(restarts)
        digests += [stages(current)[-1].digest for current in currents]
    assert digests[0] != digests[2]
    assert digests == [digests[0], *2 * [digests[0], digests[2]]]


@pytest.mark.parametrize(
    "use_state",
    [
        lambda run: run.weights(),
        lambda _: rv.run(learning(), 30, start_from="store", **QUIET),
        lambda _: rv.open("store"),
    ],
    ids=["weights", "fork", "open"],
)
def test_it_begins_afresh_if_it_needs_the_state_of_an_earlier_stage(
    start: Starting, use_state: Callable[[rv.Run], object]
) -> None:
    start(0)
    expected = stages(2000, between=use_state)[-1].digest
    start(1)
    found = []
    assert (
        stages(2000, between=lambda run: found.append((run.committed, use_state(run))))[-1].digest == expected
    )
    assert found[0][0] == 20


def test_it_spares_a_run_that_was_made_while_it_waited(
    start: Starting, monkeypatch: pytest.MonkeyPatch
) -> None:
    start(0)
    stages()
    monkeypatch.delenv("SLURM_JOB_ID")
    made = stages(seed=2)[0]
    start(1)
    with pytest.raises(rv.UsageError, match="while this job waited"):
        stages()
    assert made.committed == 20


def test_a_store_that_is_its_own_model_gives_its_latest_after_a_requeue(start: Starting) -> None:
    start(0)
    rv.run(learning(), "store", 20, **QUIET)
    start(1)
    changed = learning()
    changed.populations["E"].set(I_e=2000)
    expected = rv.run(changed, "store", 40, change_at=20, **QUIET).model.to_dict()
    assert rv.run("store", "store", 10, overwrite=True, **QUIET).model.to_dict() == expected
