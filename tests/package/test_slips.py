"""A common slip works, or is refused with a reason and in the words of Python."""

import inspect
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from matplotlib import pyplot

import ranvier as rv

QUIET: Any = {"progress": False, "threads": 1}
INDICES: Any = [0, 1]


def network() -> rv.Model:
    model, grid = rv.Model(), rv.spatial.Grid((3, 3), (1, 1))
    cells = model.add_population("E", 9, poisson=rv.Poisson(8000, 25), record_V_m=2, positions=grid)
    cells.record_signal("rate", mean="spikes")
    record: Any = {"weights": {"interval": 5}, "histogram": {"interval": 5, "bins": 4}}
    model.connect(cells, cells, rv.AllToAll(), weight=1, delay=1, synapse_model="stdp_synapse", record=record)
    return model


@pytest.fixture(scope="module")
def run() -> rv.Run:
    return rv.run(network(), duration=20, **QUIET)


def functions(run: rv.Run, simulation: rv.Simulation) -> Iterator[Callable[..., Any]]:
    yield from (getattr(rv.plot, it) for it in rv.plot.__all__)
    yield from (rv.open, run.spikes().of, run.signal("rate").bold, run.signal("rate").__getitem__)
    # These wait, or take a process for each call.
    left_out = {"follow", "verify", "save", "report", "export", "export_weights", "close", "reset"}
    for owner in run, simulation:
        names = (name for name, _ in inspect.getmembers(type(owner), inspect.isfunction))
        yield from (getattr(owner, it) for it in names if not it.startswith("_") and it not in left_out)
    model = network()
    yield from (model.scaled, model.synapses, model.populations["E"].get, model.populations["E"].set)


@pytest.mark.filterwarnings("ignore")
def test_no_argument_of_a_wrong_type_ends_in_a_bare_exception(run: rv.Run) -> None:
    cells, bare = run.populations["E"], []
    slips = [[0, 1], (5, 10), "E", 2.5, cells, run.spikes(), {"a": 1}]
    needed = {"run": run, "model": run, "store": run.store, "signal": run.signal("rate"), "neuron": cells[0]}
    needed |= {"variable": "V_m", "name": "rate", "time": 10, "duration": 1, "factor": 1, "weights": 1}
    with rv.Simulation(network(), **QUIET) as simulation:
        for function in functions(run, simulation):
            signature = inspect.signature(function)
            own = [it for it in signature.parameters.values() if it.kind != it.VAR_KEYWORD]
            right = {it.name: needed.get(it.name, "E") for it in own if it.default is it.empty}
            for name, slip in (
                (it.name, slip) for it in own if it.name not in ("ax", "wait") for slip in slips
            ):
                call = inspect.BoundArguments(signature, right | {name: slip})
                try:
                    function(*call.args, **call.kwargs)
                except rv.RanvierError:
                    pass
                except Exception as error:
                    bare.append(f"{function.__qualname__}({name}={slip!r}): {error!r}")
                pyplot.close("all")
    assert not bare


@pytest.mark.parametrize(
    ("slip", "reason"),
    [
        (lambda run: run.spikes([0, 1, 2]), r"a part by its indices, as in E\[\[0, 1, 2\]\]"),
        (lambda run: run.spikes("E", (5, 10)), r"start cannot be \(5, 10\); give one number of ms"),
        (lambda run: rv.plot.raster(run.spikes()), "give the Run itself"),
        (lambda run: rv.plot.voltages(run, neurons=INDICES), "give how many to show"),
        (lambda run: run.signal("rate")["e"], "choose from E"),
        (lambda run: run.model.populations["E"].set(Vm=-60), 'did you mean "V_m"'),
        (lambda run: rv.Simulation(run.model, **QUIET).run(np.inf), "cannot last inf ms"),
        (lambda run: rv.Simulation(run.model, **QUIET).run_until(np.inf), "cannot last inf ms"),
        (lambda run: run.export("a.h5", variable="V_m"), ": variable needs a .parquet file"),
        (lambda run: run.export("a.h5", start=10, stop=5), "start=10 is later than stop=5"),
        (lambda run: rv.sweep(run.model, "a", 10, statistics_from=20), "an earlier statistics_from"),
        (lambda run: rv.sweep(run.model, "a", 10, points=INDICES), "a point cannot be 0"),
        (lambda run: rv.sweep(run.model, "a", 10, vary={"dt": [np.inf]}), '"dt" is infinite or NaN'),
        (lambda _: rv.sweep(lambda **_: network(), "a", 10, vary={"f": [lambda: 1]}), "sweep over words"),
        (lambda run: rv.plan(run.model, machines=2, delays_from=run.store), "or give round_trip"),
        (
            lambda run: run.model.add_population(
                "F", 1, currents=rv.Current(noise=rv.GaussianNoise(1, 0.01))
            ),
            "at least one step",
        ),
    ],
)
def test_a_slip_is_told_what_to_give(
    run: rv.Run,
    slip: Callable[[rv.Run], object],
    reason: str,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.chdir(tmp_path)
    with pytest.raises(rv.RanvierError, match=reason):
        slip(run)


def test_a_signal_is_indexed_by_a_population(run: rv.Run) -> None:
    signal = run.signal("rate")
    assert np.array_equal(signal[run.populations["E"]], signal["E"])
    with pytest.raises(KeyError):
        signal["F"]


def test_a_function_is_swept_over_values_that_no_model_holds(tmp_path: Path) -> None:
    rules = [rv.SynapseModel("rule", "w : 1", on_pre=f"w += {it}") for it in (1, 2)]
    values = [20, np.inf, [0, -np.inf], slice(0, 5), Path("lists/a.parquet"), np.sin, network, *rules]
    given = []

    def build(value: object) -> rv.Model:
        given.append(value)
        (model := rv.Model()).add_population("E", 1)
        return model

    table = rv.sweep(build, tmp_path, 1, vary={"value": values}, **QUIET)
    assert given == values
    assert set(table.column("state")) == {"finished"}
    labels = table.column("value")
    assert labels[:7] == [20, "inf", [0, "-inf"], "0:5", "lists/a.parquet", "sin", "network"]
    assert len({*labels[7:]}) == 2
    assert rv.sweep(build, tmp_path, 1, vary={"value": values}, **QUIET).column("store") == table.column(
        "store"
    )


def test_a_signal_that_began_later_is_blamed_on_its_time() -> None:
    model = rv.Model()
    first, second = (model.add_population(it, 1) for it in "AB")
    first.record_signal("rate", mean="spikes", bin=10)
    with rv.Simulation(model, **QUIET) as simulation:
        simulation.run(20)
        second.record_signal("rate", mean="spikes", bin=10)
        with pytest.raises(rv.UsageError, match='from 0 to 40 ms, and "B" from 20 to 40 ms'):
            simulation.run(20).signal("rate")


def test_bins_that_are_the_windows_need_no_recorded_spikes() -> None:
    model = rv.Model()
    model.add_population("E", 5, params={"I_e": 900}, record_spikes=False)
    run = rv.run(model, duration=25, window=10, **QUIET)
    assert run.rates("E", bin=10).hz.tolist() == run.rates("E").hz.tolist() != [[0, 0, 0]]
    with pytest.raises(rv.UsageError, match="not recorded"):
        run.rates("E", bin=5)


def test_the_traces_of_unrecorded_targets_are_not_empty() -> None:
    model = rv.Model()
    cells = model.add_population("E", 4)
    record: Any = {"weights": {"interval": 5, "targets": [0]}}
    model.connect(cells, cells, rv.AllToAll(), weight=1, delay=1, synapse_model="stdp_synapse", record=record)
    run = rv.run(model, duration=10, **QUIET)
    assert len(run.weight_traces(target=cells[:2]).source) == 4
    with pytest.raises(rv.UsageError, match="no weight onto these targets was recorded"):
        run.weight_traces(target=cells[1:])


def test_a_plain_weight_is_told_the_unit_of_w() -> None:
    cells = (model := rv.Model()).add_population("E", 1)
    with pytest.raises(rv.ModelError, match="with the unit of w"):
        model.connect(
            cells, cells, rv.OneToOne(), weight=1, delay=1, synapse_model=rv.SynapseModel("a", "w : nA")
        )
