"""Scripts of several stages that overwrite, and are run again."""

from collections.abc import Callable
from typing import Any

import pytest

import ranvier as rv

QUIET: dict[str, Any] = {"threads": 1, "progress": False}


def learning() -> rv.Model:
    model = rv.Model()
    cells = model.add_population("E", 2, params={"I_e": 900})
    model.connect(cells, cells, rv.AllToAll(), weight=1, delay=1, synapse_model="stdp_synapse")
    return model


def stages(
    *currents: float, store: str = "store", after: Callable[[rv.Run], object] = lambda _: None, **options: Any
) -> list[rv.Run]:
    simulation = rv.Simulation(learning(), store, **{"overwrite": True, **QUIET, **options})
    results = [simulation.run(20)]
    after(results[0])
    for current in currents:
        simulation.model.populations["E"].set(I_e=current)
        results.append(simulation.run(20))
        after(results[-1])
    return results


def seen(run: rv.Run) -> list[object]:
    return [run.digest, run.spikes().times.tolist(), run.weights().weight.tolist(), list(run.models())]


@pytest.mark.parametrize("launcher", [[], ["env"]])
def test_each_stage_shows_its_own_results_and_is_not_computed_again(launcher: list[str]) -> None:
    found: list[object] = []

    def use(run: rv.Run) -> None:
        forks = [rv.run(it, 100, start_from=run, **QUIET).digest for it in (run, run.model)]
        found.append([seen(run), forks, run.summary["spike_digest"]])

    first, again = [stages(2000, 500, after=use, launcher=launcher) for _ in range(2)]
    assert found[3:] == found[:3]
    assert [it.summary["simulated_ms"] for it in again] == [0, 0, 0]
    assert again[-1].summary["run_id"] == first[-1].summary["run_id"]


def test_the_first_stage_that_differs_is_refused_or_begins_a_new_run() -> None:
    old = list(map(seen, stages(2000, 500)))
    with pytest.raises(rv.DifferentRunError, match="overwrite=True"):
        stages(2000, 700, overwrite=False)
    for edited in (2000, 700), (3000, 500):
        assert list(map(seen, stages(*edited))) == list(map(seen, stages(*edited, store=f"fresh{edited[0]}")))
        assert seen(rv.open("store")) == seen(rv.open(f"fresh{edited[0]}"))
    again = stages(2000, 500)
    assert list(map(seen, again)) == old
    assert [it.summary["simulated_ms"] for it in again] == [0, 0, 0]


def test_stages_that_are_given_again_warn_once(capfd: pytest.CaptureFixture[str]) -> None:
    for _ in range(2):
        capfd.readouterr()
        stages(100, 200, 300, overwrite=False)
    assert capfd.readouterr().err.count("warning") == 1


def test_a_run_that_was_made_between_two_starts_of_a_script_is_not_lost() -> None:
    stages()
    made = seen(stages(2000, seed=2)[-1])
    stages()
    rv.restore("store")
    assert seen(rv.open("store")) == made
