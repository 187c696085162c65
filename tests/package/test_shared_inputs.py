"""Neither a setting nor a neighbouring projection decides what a projection saves, loads or shows."""

import copy
import tarfile
from itertools import product
from pathlib import Path

import numpy as np
import pytest

import ranvier as rv

from .shared_inputs import MODELS, QUIET, SAVED_MS, Tree, onto_cells, voltage_rule


def assert_same_end(ours: rv.Run, theirs: rv.Run, start: float) -> None:
    seen, expected = (it.samples("V_m", start=start).values for it in (ours, theirs))
    np.testing.assert_array_equal(seen, expected)
    np.testing.assert_array_equal(ours.weights().weight, theirs.weights().weight)


def in_two_stages(tree: Tree, first_ms: float, changes: Tree, second_ms: float) -> rv.Run:
    model = rv.Model.from_dict(tree)
    with rv.Simulation(model, **QUIET) as simulation:
        simulation.run(first_ms)
        for path, value in changes.items():
            model.set(path, value)
        return simulation.run(second_ms)


@pytest.mark.parametrize("event", ["V_m_post > {mean}", ""])
@pytest.mark.parametrize(
    ("setting", "before", "after"),
    [
        ("learning", False, True),
        ("learning", True, False),
        ("params.rate", 0, 0.01),
        ("params.rate", 0.01, 0),
    ],
)
def test_a_setting_of_one_of_two_alike_projections_may_change(
    event: str, setting: str, before: float, after: float
) -> None:
    """The reference has another name for its second running mean, so its projections share nothing."""

    def run(mean: str) -> rv.Run:
        rules = {"own": voltage_rule(event=event), "second": voltage_rule(mean, event)}
        tree = onto_cells(rules, [{"longest": 10}, {"longest": 30, "synapse_model": "second"}])
        path = f"projections.1.{setting}"
        return in_two_stages(rv.Model.from_dict(tree).set(path, before).to_dict(), 200, {path: after}, 100)

    assert_same_end(run("mean_post"), run("other_post"), 0)


@pytest.mark.parametrize(("before", "after"), [(1, 2), (2, 1)])
def test_a_parameter_of_a_post_update_may_come_to_differ_between_projections(
    before: float, after: float
) -> None:
    def run(mean: str) -> rv.Run:
        def rule(mean: str) -> Tree:
            update = f"{mean} += gain_post*(V_m_post - {mean})*dt/(10*ms)"
            return voltage_rule(mean, post_update=update, params={"rate": 0.01, "gain_post": 1})

        second = {"longest": 30, "synapse_model": "second", "params": {"gain_post": before}}
        tree = onto_cells({"own": rule("mean_post"), "second": rule(mean)}, [{"longest": 10}, second])
        return in_two_stages(tree, 200, {"projections.1.params.gain_post": after}, 100)

    assert_same_end(run("mean_post"), run("other_post"), 0)


@pytest.mark.parametrize("is_set", [False, True])
def test_a_lazy_rule_without_on_post_takes_no_events_from_its_neighbour(is_set: bool) -> None:
    def values(has_neighbour: bool) -> list[float]:
        tree = copy.deepcopy(MODELS["lazy_neighbours"])
        del tree["projections"][1 + has_neighbour :]
        with rv.Simulation(rv.Model.from_dict(tree), **QUIET) as simulation:
            simulation.advance(5000)
            if is_set:
                simulation.scale_weights(0.5, projection=0, variable="x")
                simulation.advance(3000)
        return list(simulation.results.weights(projection=0, variable="x").weight)

    assert values(True) == pytest.approx(values(False), rel=1e-14)


@pytest.fixture
def _old_stores(tmp_path: Path) -> None:
    with tarfile.open(Path(__file__).with_name("shared_inputs.tar.gz")) as archive:
        archive.extractall(tmp_path, filter="data")


@pytest.mark.usefixtures("_old_stores")
@pytest.mark.parametrize(
    ("name", "changes"),
    [
        *product(MODELS, [{}, {"projections.*.learning": True}, {"projections.*.learning": False}]),
        ("mirrored", {"projections.2.learning": True}),
    ],
)
def test_a_fork_of_numerics_9_goes_on_as_a_run_of_this_release_does(name: str, changes: Tree) -> None:
    model = rv.Model.from_dict(MODELS[name])
    for path, value in changes.items():
        model.set(path, value)
    fork = rv.run(model, "fork", SAVED_MS + 4000, start_from=name, threads=1, ranks=2, progress=False)
    assert_same_end(fork, in_two_stages(MODELS[name], SAVED_MS, changes, 4000), SAVED_MS)


@pytest.mark.usefixtures("_old_stores")
def test_a_lazy_variable_of_numerics_9_is_read_as_its_own_last_event_left_it() -> None:
    runs = (
        rv.open("lazy_neighbours"),
        rv.run(rv.Model.from_dict(MODELS["lazy_neighbours"]), None, SAVED_MS, **QUIET),
    )
    seen, expected = (it.weights(projection=0, variable="x").weight for it in runs)
    np.testing.assert_array_equal(seen, expected)
