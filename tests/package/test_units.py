"""Values with units: strings, those of `quantities`, and those of Brian 2 if it is installed."""

from collections.abc import Callable
from contextlib import suppress
from datetime import timedelta
from itertools import product
from types import SimpleNamespace
from typing import Any

import numpy as np
import pandas as pd
import pytest
import quantities as pq
from matplotlib.figure import Figure

import ranvier as rv

LEAKY = """
dv/dt = (E_L - v + R*drive(t))/tau : volt (unless refractory)
R : ohm (constant)
"""


def spikes(ms: Any, mV: Any, nA: Any, MOhm: Any, Hz: Any, drive: Any) -> list[list[float]]:
    """Those of one network, in whichever way its units are written."""
    params = {"E_L": -70 * mV, "tau": 10 * ms, "drive": drive}
    leaky = rv.NeuronModel(
        "leaky", LEAKY, params=params, threshold="v > -50*mV", reset="v = E_L", refractory=2 * ms
    )
    model = rv.Model(dt=0.2 * ms)
    own = model.add_population(
        "own", 3, leaky, {"R": np.array([70, 80, 90]) * MOhm}, initial={"v": rv.Uniform(-70 * mV, -60 * mV)}
    )
    own[1:].set(tau=7 * ms)
    cells = model.add_population(
        "cells",
        2,
        params={"tau_m": 20 * ms},
        poisson=rv.Poisson(300 * Hz, 0.1 * nA, stop=80 * ms),
        currents=rv.Current(0.15 * nA),
    )
    model.connect(own, cells, rv.AllToAll(), weight=0.11 * nA, delay=1.4 * ms)
    fired = rv.run(model, 100 * ms, progress=False).spikes()
    return [fired.times.tolist(), fired.neurons.tolist()]


@pytest.fixture(scope="module")
def plain() -> list[list[float]]:
    fired = spikes(1, 1, 1000, 0.001, 1, rv.Sampled([0, 400, 700], 20))
    assert set(fired[1]) == set(range(5))
    return fired


def test_values_of_quantities_mean_what_plain_numbers_do(plain: list[list[float]]) -> None:
    drive = rv.Sampled([0, 0.4, 0.7] * pq.nA, 0.02 * pq.s)
    assert spikes(0.001 * pq.s, pq.mV, pq.nA, pq.MOhm, pq.Hz, drive) == plain


def test_values_of_brian_mean_what_plain_numbers_do(plain: list[list[float]]) -> None:
    b2 = pytest.importorskip("brian2")
    drive = b2.TimedArray([0, 0.4, 0.7] * b2.nA, 20 * b2.ms)
    assert spikes(b2.ms, b2.mV, b2.nA, b2.Mohm, b2.Hz, drive) == plain
    rv.NeuronModel("any", b2.Equations("dv/dt = -v*g/C : volt\ng : siemens/meter**2\nC : farad/meter**2"))


def test_times_with_units_choose_what_is_run_and_read() -> None:
    model = rv.Model()
    model.add_population("E", 1, params={"I_e": 500})
    run = rv.Simulation(model, progress=False).run(0.1 * pq.s)
    assert run.spikes(start=0.05 * pq.s).times.tolist() == run.spikes(start=50).times.tolist() != []
    assert run.rates(bin=0.05 * pq.s).edges.tolist() == [0, 50, 100]


MISTAKES: list[tuple[Callable[[rv.Model], object], str]] = [
    (lambda m: m.add_population("x", 1, V_m=-70 * pq.ms), r'"-70\*ms" is in ms, but this has to be in mV'),
    (lambda m: m.add_population("x", 1, "hh_psc_alpha", {"g_K": "36*mS/cm2"}), "has to be in nS"),
    (lambda m: m.connect("E", "E", rv.OneToOne(), weight=1 * pq.nS, delay=1), "this receptor is in pA"),
    (lambda m: m.connect("E", "E", weight=np.eye(2) * pq.nA, delay=1), "plain numbers"),
    (lambda m: m.connect("E", "E", rv.FromArrays([0], [1], [1] * pq.nA), delay=1), "has a unit"),
    (lambda m: m.connect("E", "E", rv.FromArrays([0], [1], [1 * pq.nA]), delay=1), "has a unit"),
    (lambda m: m.connect("E", "E", rv.OneToOne(), weight=[1 * pq.nA, 2 * pq.nA], delay=1), "plain numbers"),
    (lambda m: m.add_population("x", 1, positions=[[1, 2]] * pq.mm), "not allowed here; give a coordinate"),
    (lambda m: rv.run(m, 3 * pq.mV), "cannot be converted to ms"),
    (
        lambda m: rv.NeuronModel("x", "dv/dt = E_L - v : volt", params={"E_L": -70 * pq.mV}),
        'line 1, "dv/dt = E_L - v : volt": dv/dt is in mV/ms, but this is in mV; divide it by a time',
    ),
]


@pytest.mark.parametrize(("mistake", "message"), MISTAKES)
def test_a_unit_that_does_not_fit_is_refused(mistake: Callable[[rv.Model], object], message: str) -> None:
    model = rv.Model()
    model.add_population("E", 2)
    with pytest.raises(rv.ModelError, match=message):
        mistake(model)


def test_a_rate_with_a_unit_leaves_the_other_sources_as_they_were() -> None:
    model = rv.Model()
    plain, spelt = model.add_poisson_source("plain", 3, 10), model.add_poisson_source("spelt", 3, "10*Hz")
    plain[0].set(rate="20*Hz")
    plain[1].set(rate=0.03 * pq.kHz)
    spelt[:2].set(rate=[20, 30])
    assert plain.get("rate").tolist() == spelt.get("rate").tolist() == [20, 30, 10]


def test_a_part_takes_a_list_of_values_with_units() -> None:
    cells = rv.Model().add_population("E", 3, params={"I_e": 5})
    cells[[2, 0]].set(I_e=[1 * pq.nA, "20*pA"])
    assert cells.get("I_e").tolist() == [20, 5, 1000]
    cells[:2].set(I_e=[2 * pq.nA, 3 * pq.nA], V_m=[-0.06, -0.05] * pq.V)
    assert (cells.get("I_e").tolist(), cells.get("V_m").tolist()) == ([2000, 3000, 1000], [-60, -50, -70])
    assert cells.set(I_e=[4 * pq.nA] * 3).get("I_e").tolist() == [4000] * 3
    with pytest.raises(rv.ModelError, match="differ in their units"):
        cells[:2].set(I_e=["1*nA", "1*mV"])


@pytest.mark.parametrize("time", [0.05 * pq.s, "0.05*second"])
def test_plots_take_times_with_units(time: Any) -> None:
    model = rv.Model()
    model.add_population("E", 1, params={"I_e": 500}, record="V_m")
    run = rv.run(model, duration=0.1 * pq.s, progress=False)
    for plot in rv.plot.raster, rv.plot.rates, rv.plot.voltages:
        assert plot(run, start=time, ax=Figure().subplots()).get_xlim() == (50, 100)
        assert plot(run, stop=time, ax=Figure().subplots()).get_xlim() == (0, 50)
    [stairs] = rv.plot.rates(run, bin=time, ax=Figure().subplots()).patches
    assert set(np.asarray(stairs.get_path().vertices)[:, 0]) == {0, 50, 100}


def test_a_timed_array_of_brian_counts_from_0_and_keeps_its_last_value() -> None:
    b2 = pytest.importorskip("brian2")

    def digest(rate: Any, current: Any) -> str:
        model = rv.Model()
        model.add_poisson_source("made", 20, rate)
        model.add_gamma_source("set", 20, 0, 2).set(rate=rate)
        model.add_population("E", 1, currents=rv.Current(current, start=5))
        return rv.run(model, 100, progress=False).digest

    rate, current = (b2.TimedArray([0, 0, 0, 600] * unit, 2.1 * b2.ms) for unit in (b2.Hz, b2.pA))
    assert digest(rate, current) == digest(*[rv.Schedule([6.3], [600])] * 2)


def test_a_timed_array_keeps_its_last_value_wherever_it_is_given() -> None:
    amperes = SimpleNamespace(get_dimension=lambda base: int(base == "A"))
    current: Any = SimpleNamespace(dim=amperes, dt=1e-3, values=np.array([100e-12, 200e-12]))
    model = rv.Model()
    model.add_population("E", 1, currents=rv.Current(current))
    expected, spelt = model.to_dict(), model.to_dict()
    spelt["populations"][0]["currents"] = [{"amplitude": current}]
    assert rv.Model.from_dict(spelt).to_dict() == expected
    assert model.set("populations.E.currents.0.amplitude", current).to_dict() == expected
    assert model.set("populations.E.currents", [{"amplitude": current}]).to_dict() == expected
    [row] = rv.sweep(
        model, "swept", 1, vary={"populations.E.currents.0.amplitude": [current]}, progress=False
    )
    assert rv.open(row["store"]).model.to_dict()["populations"] == expected["populations"]

    own = rv.NeuronModel("own", "dv/dt = rate(t)/pF : mV", params={"rate": current})
    model.add_population("own", 1, own)
    expected = model.to_dict()
    assert model.set("neuron_models.own.params.rate", current).to_dict() == expected


SINGLE = np.array([10.1, 100.3], np.float32)
TRAINS = {
    "array": SINGLE,
    "big-endian": SINGLE.astype(">f4"),
    "list": list(SINGLE),
    "series": pd.Series(SINGLE),
    "ms": pq.Quantity(SINGLE, "ms"),
    "seconds": pq.Quantity(np.array([0.0101, 0.1003], np.float32), "s"),
    "time deltas": pd.Series(np.array([10_100_000, 100_300_000], "timedelta64[ns]")),
    "single deltas": [timedelta(milliseconds=10.1), np.timedelta64(100_300, "us")],
}


def test_times_fall_on_their_steps_in_any_form() -> None:
    model = rv.Model()
    for name, times in TRAINS.items():
        model.add_spike_source(name, [times])
        model.add_spike_source(f"{name}, set", [[1.0]]).set(times=[times])
    trains = rv.run(model, np.float32(100.3), progress=False).spikes().trains()  # type: ignore[arg-type]
    assert [it.tolist() for it in trains] == [[10.1, 100.3]] * 2 * len(TRAINS)


def test_times_that_were_computed_in_single_precision_fall_on_their_steps() -> None:
    steps, model = np.arange(1, 1000), rv.Model()
    in_seconds = (steps / 10_000).astype(np.float32)
    model.add_spike_source("source", [steps.astype(np.float32) * np.float32(0.1), 1000 * in_seconds])
    trains = rv.run(model, 100, progress=False).spikes().trains()
    assert [it.tolist() for it in trains] == [(steps / 10).tolist()] * 2


@pytest.mark.parametrize("times", [np.array([10000.09375], np.float32), [40000.09375] * pq.ms])
def test_times_on_a_binary_grid_stay_as_they_are(times: Any) -> None:
    model = rv.Model(dt=1 / 32)
    model.add_spike_source("source", [times])
    assert rv.run(model, 40001, progress=False).spikes().times.tolist() == np.asarray(times).tolist()


class TimeOfBrian(np.ndarray):
    """What Brian 2 makes of `numbers * ms`: seconds in double precision. The tests run without Brian."""

    dim = SimpleNamespace(get_dimension=lambda name: int(name == "s"))

    @classmethod
    def in_ms(cls, numbers: Any) -> Any:
        return (np.asarray(numbers, np.float64) * 0.001).view(cls)


@pytest.mark.parametrize(
    ("dt", "start"),
    [(0.1, 40_000), (0.1, 200_000), (0.025, 1000), (0.01, 9000), (1 / 32, 40_000), (1 / 64, 17_000)],
)
def test_late_times_in_single_precision_fall_on_their_steps(dt: float, start: float) -> None:
    steps = np.arange(1, 2000, 3) + round(start / dt)
    times = steps * dt
    single, in_seconds = times.astype(np.float32), (times / 1000).astype(np.float32)
    computed = steps.astype(np.float32) * np.float32(dt)
    trains: list[Any] = [
        single,
        list(single),
        pd.Series(single),
        computed,
        1000 * in_seconds,
        pq.Quantity(single, "ms"),
        pq.Quantity(in_seconds, "s"),
        [pq.Quantity(time, "ms") for time in single],
    ]
    model = rv.Model(dt=dt)
    model.add_spike_source("made", trains)
    model.add_spike_source("set", [[1.0]] * len(trains)).set(times=trains)
    model.add_spike_source("by_path", [[1.0]] * len(trains))
    model.set("populations.by_path.params.times", trains)
    run = rv.run(model, computed[-1], threads=1, progress=False)
    assert round(run.committed / dt) == steps[-1]
    assert np.array_equal(np.round(np.array(run.spikes().trains()) / dt), [steps] * 3 * len(trains))
    for step, time in zip(steps[:20], computed, strict=False):
        assert set(run.spikes(start=time - np.float32(2 * dt), stop=time).steps) == {step}


def test_a_time_counts_in_the_type_in_which_it_is_given() -> None:
    model, single = rv.Model(), np.array([10.1, 70_000.1], np.float32)
    trains: list[Any] = [single, (single * pq.ms).astype(np.float32), single.astype(np.float64)]
    model.add_spike_source("source", trains)
    fired = [it.tolist() for it in rv.run(model, 70_001, threads=1, progress=False).spikes().trains()]
    assert fired == [*[[10.1, 70_000.1]] * 2, [10.2, 70_000.2]]


def widened(times: Any, unit: str = "ms") -> Any:
    """Return what NumPy 2 makes of times in single precision times a unit. NumPy 1 does not widen them."""
    return pq.Quantity(np.asarray(times, np.float32).astype(np.float64), unit)


@pytest.mark.parametrize(
    ("train", "meant"),
    [
        (widened([10.1]), "10.1"),
        (widened([70_000.1]), "70000.1"),
        (widened([5.03, 20_000.3, 20_001.77]), "20000.3"),
        (widened([1.0103], "s"), "1010.3"),
        (widened([70_000_300], "us"), "70000.3"),
        (widened([10.1]).rescale("s"), "10.1"),
        (list(widened([3.0, 10.1])), "10.1"),
        (TimeOfBrian.in_ms(np.array([70_000.1], np.float32)), "70000.1"),
        # These are the bits of 70,000.1 in single precision too.
        (np.array([8_960_013]) / 128 * pq.ms, "70000.1"),
    ],
)
def test_a_time_that_a_unit_may_have_widened_into_another_step_is_refused(train: Any, meant: str) -> None:
    with pytest.raises(rv.ModelError, match=f"may be {meant} ms in single precision"):
        rv.Model().add_spike_source("source", [train])


def test_no_widened_time_comes_a_step_late() -> None:
    steps = np.unique(np.geomspace(1, 2_000_000, 200).astype(int))
    computed, in_seconds = steps.astype(np.float32) * np.float32(0.1), steps / 10_000
    taken = list[tuple[int, Any]]()
    for times in widened(steps / 10), widened(computed), widened(in_seconds, "s"):
        for step, time in zip(steps, times, strict=True):
            with suppress(rv.ModelError):
                rv.Model().add_spike_source("source", [[time]])
                taken.append((step, [time]))
    assert 200 < len(taken) < 2.5 * len(steps)
    (model := rv.Model()).add_spike_source("source", [it for _, it in taken])
    fired = rv.run(model, 200_001, threads=1, progress=False).spikes().steps
    assert fired.tolist() == sorted(it for it, _ in taken)


def test_either_meaning_of_such_a_time_can_be_given() -> None:
    model, doubtful = rv.Model(), widened([10.1, 70_000.1])
    trains: list[Any] = [doubtful.astype(np.float32), doubtful.magnitude, widened([10.2, 10.53])]
    model.add_spike_source("source", trains)
    fired = [it.tolist() for it in rv.run(model, 70_001, threads=1, progress=False).spikes().trains()]
    assert fired == [[10.1, 70_000.1], [10.2, 70_000.2], [10.2, 10.6]]


def test_such_a_time_is_refused_wherever_it_is_given() -> None:
    model, time, delay = rv.Model(), widened(10.1), widened(10.15)
    cells, source = model.add_population("cells", 1), model.add_spike_source("source", [[1.0]])
    run = rv.run(model, 20, threads=1, progress=False)
    with rv.Simulation(model, threads=1, progress=False) as simulation:
        calls: list[Any] = [
            lambda: cells.set(t_ref=time),
            lambda: model.set("populations.cells.params.t_ref", time),
            lambda: model.stimulate(cells, rv.Current(rv.Schedule([time], [1]))),
            lambda: model.connect(cells, cells, rv.OneToOne(), weight=1, delay=delay),
            lambda: rv.run(model, time),
            lambda: run.spikes(start=time),
            lambda: rv.plot.rates(run, start=time),
            lambda: simulation.advance(time),
            lambda: simulation.fire(source, time),
        ]
        for call in calls:
            with pytest.raises(rv.ModelError, match="in single precision"):
                call()


def test_a_time_that_is_just_after_the_end_of_a_step_comes_in_the_next() -> None:
    model = rv.Model()
    trains: list[Any] = [
        np.array([10_000_001]) * pq.us,
        np.array([10_000.001]) * pq.ms,
        np.array([10.000_001]) * pq.s,
        TimeOfBrian.in_ms([10_000.001]),
        np.array([10_000.002], np.float32),
    ]
    model.add_spike_source("source", trains)
    assert rv.run(model, 10_001, progress=False).spikes().times.tolist() == [10_000.1] * len(trains)


def is_doubtful(ticks: Any, hz: int) -> bool:
    """Tell whether all fit single precision in some unit, in which one would lie on a step or a half step."""
    ms = 1000 * ticks / hz
    fits = any((it.astype(np.float32) == it).all() for it in (ticks / hz, ms, 1e6 * ticks / hz))
    halves = np.round(20 * ms)
    # A time is rounded up, and a delay to the nearest step.
    excess = (ms - halves / 20) * np.where(halves % 2, -1, 1) / ms
    return fits and bool(((excess > 1e-12) & (excess <= 2**-23)).any())


@pytest.mark.parametrize("hz", [1024, 4000, 8000, 30_000, 32_000, 32_768, 64_000])
@pytest.mark.parametrize(("start", "end"), [(0, 4), (100, 110), (0, 250), (290, 300)])
def test_the_samples_of_a_recording_keep_their_bits_unless_they_are_doubtful(
    hz: int, start: int, end: int
) -> None:
    drawn = np.unique(np.random.default_rng(1).integers(start * hz + 1, end * hz, 200))
    regular = np.arange(start * hz + 1, end * hz, hz)
    samples = [drawn, regular, *drawn[-30:].reshape(10, 3), *drawn[-30:].reshape(30, 1)]
    forms: list[Any] = [
        lambda it: it / hz * pq.s,
        lambda it: 1000 * it / hz * pq.ms,
        lambda it: 1e6 * it / hz * pq.us,
        lambda it: TimeOfBrian.in_ms(1000 * it / hz),
    ]
    for form, ticks in product(forms, samples):
        model, ms = rv.Model(), 1000 * ticks / hz
        try:
            model.add_spike_source("source", [form(ticks)])
        except rv.ModelError:
            assert is_doubtful(ticks, hz)
            model.add_spike_source("source", [ms])
        [[train]] = (it["params"]["times"] for it in model.to_dict()["populations"])
        assert [float(str(it).removesuffix("*ms")) for it in train] == pytest.approx(ms, rel=1e-14, abs=0)


def test_many_whole_microseconds_are_not_taken_for_single_precision() -> None:
    model = rv.Model()
    model.add_spike_source("source", [pq.Quantity([20_000_002], "us"), [20_000_002.0] * pq.us])
    assert rv.run(model, 20_001, threads=1, progress=False).spikes().times.tolist() == [20_000.1] * 2


def test_a_model_file_gives_its_grid_to_times_in_single_precision() -> None:
    steps = np.arange(41_001, 41_200, 3)
    times = steps.astype(np.float32) * np.float32(0.025)
    model = rv.Model(dt=0.025)
    model.add_spike_source("source", [[1.0]])
    model.save("model.json")
    # Of these, the last is the furthest beyond the end of its step.
    count = 1 + int(np.argmax(times - steps * 0.025))
    steps, times = steps[:count], times[:count]
    vary = {"populations.source.params.times": [[times]]}
    [row] = rv.sweep("model.json", "sweep", times[-1], vary=vary, progress=False)
    assert np.array_equal(rv.open(row["store"]).spikes().steps, steps)
    for run in rv.open(row["store"]), rv.run("model.json", times[-1], threads=1, progress=False):
        assert round(run.committed / 0.025) == steps[-1]


def test_parameters_and_schedules_in_single_precision_mean_their_digits() -> None:
    def spelt(number: Any) -> object:
        model = rv.Model()
        current = rv.Current(rv.Schedule(np.array([100.3], number), [100]), stop=number(200.3))
        cells = model.add_population("E", 100, params={"t_ref": np.full(100, 4.3, number)}, currents=current)
        cells[0].set(t_ref=number(2.7))
        cells[1:3].set(t_ref=np.array([1.1, 1.2], number))
        return model.to_dict()

    assert spelt(np.float32) == spelt(np.float64)


def test_an_angle_with_a_unit_is_in_degrees_for_the_model_and_in_radians_for_equations() -> None:
    def spelt(angle: Any) -> object:
        model = rv.Model()
        sheet = rv.spatial.Grid([3, 3], [1, 1])
        model.add_population("E", 9, positions=sheet, currents=rv.Current(rv.Sine(1, 1, phase=angle)))
        mask = rv.spatial.Elliptical(0.9, 0.1, azimuth_angle=angle)
        model.connect("E", "E", rv.AllToAll(), weight=1, delay=1, mask=mask)
        return model.to_dict()

    assert spelt(90 * pq.deg) == spelt(np.pi / 2 * pq.rad) == spelt(90)
    model = rv.Model()
    own = rv.NeuronModel("own", "dv/dt = sin(angle)/ms : 1", params={"angle": 90 * pq.deg})
    assert model.add_population("own", 1, own).get("angle") == pytest.approx([np.pi / 2])
    model.add_population("E", 1, currents=rv.Current(rv.Sine(1, 1)))
    with pytest.raises(rv.ModelError, match="radian"):
        model.set("populations.E.currents.0.amplitude.sine.phase", 90 * pq.deg)


def test_a_part_of_neurons_without_parameters_is_no_source() -> None:
    neuron = rv.NeuronModel("plain", "dv/dt = -v/(10*ms) : volt\nrate : 1/ms")
    cells = rv.Model().add_population("E", 3, neuron)
    cells[:2].set(rate="5*Hz", v="-60*mV")
    assert (cells.get("rate").tolist(), cells.get("v").tolist()) == ([0.005, 0.005, 0], [-60, -60, 0])


def test_an_angular_frequency_counts_turns() -> None:
    model = rv.Model()
    model.add_population("E", 1, currents=rv.Current(rv.Sine(1, 600 * pq.rpm)))
    [current] = model.to_dict()["populations"][0]["currents"]
    assert current["amplitude"]["sine"]["frequency"] == "10*Hz"


def test_two_spellings_of_a_unit_are_read_together_and_two_units_are_not() -> None:
    model = rv.Model()
    for unit in ("mV", "mvolt", "pA"):
        model.add_population(unit, 1, rv.NeuronModel(f"in_{unit}", f"x : {unit}")).record("x")
    run = rv.run(model, 1, threads=1, progress=False)
    assert run.samples("x", ["mV", "mvolt"]).unit == "mV"
    with pytest.raises(rv.UsageError, match="different units"):
        run.samples("x")
