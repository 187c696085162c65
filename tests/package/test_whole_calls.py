"""A call on a simulation takes effect whole or not at all, and a store has one simulation at a time."""

import gc
import multiprocessing
import shutil
import sys
from collections.abc import Callable
from itertools import count
from types import FrameType
from typing import Any

import pytest

import ranvier as rv
from ranvier import _session

from .test_edits import QUIET, one_listed_synapse
from .test_living import counters, living


def is_interrupted(call: Callable[[], object], lines: int) -> bool:
    """Raise what Ctrl-C does before the package's line with this number, if the call has so many."""
    numbers, earlier = count(), sys.gettrace()

    def trace(frame: FrameType, event: str, _: object) -> Any:
        if event == "line" and next(numbers) == lines:
            raise KeyboardInterrupt
        return trace if frame.f_globals["__name__"].startswith("ranvier") else None

    sys.settrace(trace)
    try:
        call()
    except KeyboardInterrupt:
        return True
    finally:
        sys.settrace(earlier)
    return False


@pytest.mark.parametrize("kind", ["set", "stimulus", "weights"])
def test_ctrl_c_at_any_line_of_an_edit_leaves_it_made_or_not(kind: str) -> None:
    model, source, cells = counters(2)
    model.connect(source, cells, rv.FromArrays([0], [0]), weight=0, delay=1)
    light = model.stimulate(cells, rv.Current(0))

    def give(value: int) -> None:
        if kind == "set":
            (cells[0] + cells[1]).set(I_e=value, V_m=value)
        elif kind == "stimulus":
            light.set(amplitude=value)
        else:
            simulation.set_weights(value)

    def seen() -> set[object]:
        if kind == "set":
            return {*cells.get("I_e"), *cells.get("V_m"), *model.copy().populations["cells"].get("I_e")}
        if kind == "stimulus":
            return {
                vars(light.stimulus)["amplitude"],
                model.to_dict()["populations"][0]["currents"][0]["amplitude"],
            }
        return {*simulation.weights().weight}

    with living(model) as simulation:
        simulation.advance(1)
        gc.collect()
        for line in count(1):
            before, was_interrupted = seen(), is_interrupted(lambda: give(line), line)  # noqa: B023
            after = seen()
            assert after in (before, {line})
            if after != before or line % 32 == 0:
                model.set("name", "model")
                assert seen() == after
            if not was_interrupted:
                break
        assert after == {line}


def test_the_call_after_ctrl_c_in_the_start_of_the_processes_works(monkeypatch: pytest.MonkeyPatch) -> None:
    def interrupt(*_: object) -> None:
        raise KeyboardInterrupt

    with living(one_listed_synapse()) as simulation:
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):  # noqa: PT012
            patch.setattr(_session._Machines, "start_machines", interrupt)
            simulation.advance(1)
        assert simulation.advance(1).stop == 1


@pytest.mark.parametrize("warm_up", [0, 100])
@pytest.mark.parametrize("go", [rv.Simulation.run, rv.Simulation.advance])
def test_the_steps_of_a_call_that_has_failed_give_way_to_a_changed_model(
    warm_up: float, go: Callable[[rv.Simulation, float], object]
) -> None:
    model = rv.Model(rate_limit=100)
    cell = model.add_population("E", 1, params={"I_e": 400})
    expected = rv.run(model, warm_up + 100, **QUIET).digest
    with living(model, "store", window=100) as simulation:
        if warm_up:
            go(simulation, warm_up)
        cell.set(I_e=5000)
        for _ in range(2):
            with pytest.raises(rv.RunawayError):
                simulation.run(10_000)
            assert simulation.time == warm_up < rv.open("store").committed
        cell.set(I_e=400)
        go(simulation, 100)
    assert (rv.open("store").digest, len(rv.open("store").status()["retired"])) == (expected, 1)


@pytest.mark.parametrize("mistake", [{"trail": 1}, {"trial": -1}, {"start_from": "absent"}])
def test_a_refused_reset_leaves_the_run_and_its_options(mistake: dict[str, Any]) -> None:
    with living(one_listed_synapse(), "first") as simulation:
        simulation.fire("S", 2)
        simulation.advance(1)
        with pytest.raises(rv.RanvierError):
            simulation.reset("second", **mistake)
        assert simulation.advance(1).times.tolist() == [2]
        simulation.reset("second")
        assert simulation.run(1).committed == 1
    assert rv.run("first", 3, start_from="first", **QUIET).start == 2


def test_a_shorter_loop_replaces_a_longer_one_unless_it_has_failed(
    capsys: pytest.CaptureFixture[str],
) -> None:
    def loop(duration: float, *, overwrite: bool = True, then: float = 1) -> float:
        with living(one_listed_synapse(), "store", overwrite=overwrite) as simulation:
            simulation.advance(duration - 1)
            simulation.advance(then)
        return rv.open("store").committed

    assert loop(100) == loop(50, overwrite=False) == 100
    assert "already holds 100 ms" in capsys.readouterr().err
    with pytest.raises(rv.UsageError):
        loop(50, then=0)
    assert rv.open("store").committed == 100
    living(one_listed_synapse(), "store", overwrite=True).advance(50)
    with living(one_listed_synapse(), "store", overwrite=True) as simulation:
        simulation.advance(50)
        rv.run("store", "store", 120, **QUIET)
    assert rv.open("store").committed == 120
    assert loop(50) == 50
    assert rv.open("store").finished


def test_a_fork_by_path_of_an_open_loop_begins_where_that_stands_or_is_refused() -> None:
    with living(one_listed_synapse(), "store", window=30) as simulation:
        simulation.advance(40)
        assert simulation.results.committed == 40
        simulation.advance(10)
        with (
            multiprocessing.get_context("fork").Pool(1) as pool,
            pytest.raises(rv.DifferentRunError, match="has not ended it"),
        ):
            pool.apply(rv.run, ("store", 60), {"start_from": "store", **QUIET})
        assert rv.run("store", 60, start_from="store", **QUIET).start == 50
        assert simulation.advance(10).stop == 60


def test_simulations_of_one_store_take_turns() -> None:
    with living(one_listed_synapse(), "store") as first, living(one_listed_synapse(), "store") as second:
        first.advance(10)
        second.advance(20)
        first.advance(20)
        assert rv.run(one_listed_synapse(), "store", 40, **QUIET).committed == 40
        second.fire("S")
        with pytest.raises(rv.DifferentRunError, match="other inputs at 20 ms"):
            second.advance(1)


def test_a_forked_process_makes_its_own_simulation_of_a_model_that_has_one() -> None:
    def trial() -> None:
        model.populations["E"].set(I_e=1)
        with living(model, "trial", start_from=warm) as own:
            own.advance(1)

    with living(model := one_listed_synapse(), "warm") as simulation:
        warm = simulation.run(1)
        (child := multiprocessing.get_context("fork").Process(target=trial)).start()
        child.join()
        assert (rv.open("trial").committed, simulation.run(2).committed) == (2, 3)


def test_a_simulation_that_is_collected_during_a_call_on_another_commits(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    dropped, show = [living(one_listed_synapse(), "dropped", window=100)], _session._Machines.show
    dropped[0].advance(1)

    def drop_and_show(machines: _session._Machines, line: str) -> None:
        dropped.clear()
        show(machines, line)

    monkeypatch.setattr(_session._Machines, "show", drop_and_show)
    living(one_listed_synapse()).run(1)
    assert (rv.open("dropped").committed, rv.open("dropped").finished) == (1, True)


def test_the_store_of_an_earlier_trial_can_be_deleted_under_a_launcher() -> None:
    with living(one_listed_synapse(), "first", launcher=["env"]) as simulation:
        simulation.run(1)
        simulation.reset("second")
        simulation.run(1)
        shutil.rmtree("first")
        assert simulation.run(1).committed == 2


def test_a_script_that_reads_before_its_model_is_whole_can_be_run_again() -> None:
    for _ in range(2):
        with living(model := one_listed_synapse(), "store") as simulation:
            assert simulation.weights().weight.tolist() == [30]
            model.connect("S", model.add_population("later", 2), rv.AllToAll(), weight=1, delay=1)
            assert simulation.run(1).committed == 1


def test_steps_that_another_launch_has_gone_on_from_give_way_no_longer() -> None:
    model = rv.Model(rate_limit=100)
    cell = model.add_population("E", 1, params={"I_e": 5000})
    with living(model, "store", window=100) as simulation:
        with pytest.raises(rv.RunawayError):
            simulation.run(10_000)
        rv.run(model.copy().set("rate_limit", None), "store", 10_000, **QUIET)
        cell.set(I_e=0)
        with pytest.raises(rv.DifferentRunError):
            simulation.run(1)


@pytest.mark.parametrize("step", ["run", "advance"])
@pytest.mark.parametrize(("warm_up", "keeps"), [(0, False), (100, False), (100, True)])
def test_a_script_that_calms_a_runaway_can_be_run_again(step: str, warm_up: int, keeps: bool) -> None:
    def script(current: float) -> object:
        cell = (model := rv.Model(rate_limit=100)).add_population("E", 1)
        with rv.Simulation(model, "store", window=100, threads=1, progress=False) as simulation:
            go = getattr(simulation, step)
            if warm_up:
                go(warm_up)
            for more in 0, 1000:
                cell.set(I_e=current + more)
                with pytest.raises(rv.RunawayError, match="E fired at"):
                    go(1000)
                if keeps:
                    simulation.advance(100)
            cell.set(I_e=400)
            go(100)
        return simulation.time, simulation.results.digest, len(simulation.results.status()["retired"])

    assert script(5000) == script(5000)
    with pytest.raises(rv.DifferentRunError):
        script(4000)


@pytest.mark.parametrize("commits_early", [False, True])
def test_a_loop_hears_of_a_runaway_at_once_and_can_calm_it(commits_early: bool) -> None:
    def script(calms: bool = True) -> list[float]:
        cell = (model := rv.Model(rate_limit=100)).add_population("E", 1, params={"I_e": 5000})
        times: list[float] = []
        with living(model, "store", window=100) as simulation:
            while simulation.time < 250 and (calms or not times):
                try:
                    if commits_early and simulation.time == 50 and not times:
                        assert simulation.results.spikes().stop == 50
                    simulation.advance(10)
                except rv.RunawayError:
                    assert not times
                    times.append(simulation.time)
                    cell.set(I_e=400)
        assert simulation.results.spikes().times.max() > simulation.time - 40
        return times

    assert script(calms=False) == script() == script() == [90]
