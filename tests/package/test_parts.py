"""Parts of populations and unions of them: to connect, stimulate, record and read."""

import tracemalloc
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import scipy.sparse

import ranvier as rv


def two_populations() -> tuple[rv.Model, rv.Population, rv.Population]:
    model = rv.Model()
    return model, model.add_population("E", 80), model.add_population("I", 20)


def test_parts_are_chosen_as_from_an_array() -> None:
    _, exc, inh = two_populations()
    numbers = np.arange(80, 100)
    ways: list[Any] = [
        slice(3, -2, 4),
        [1, 5, -1],
        numbers % 3 == 0,
        range(2, 9),
        7,
        [9, 0, 4],
        slice(None, None, -1),
    ]
    for indices in ways:
        assert list(inh[indices].neurons) == np.atleast_1d(numbers[indices]).tolist()
    assert list(inh[5:][::2][[0, 3]].indices) == [5, 11]
    assert inh[:] == inh
    ways = [slice(70, 90, 3), [0, 79, 80, 99], slice(85, None), [99, 3, 1, 80], slice(90, 70, -4)]
    for indices in ways:
        chosen = [neuron for member in (exc + inh)[indices] for neuron in member.neurons]
        assert chosen == np.arange(100)[indices].tolist()


def test_a_rule_takes_a_union_as_one_population() -> None:
    model, exc, inh = two_populations()
    sources, targets = exc[70:] + inh[::2], [exc[[1, 71, 75]], inh]
    model.connect(
        sources, targets, rv.FixedIndegree(19), weight=1, delay=1, allow_autapses=False, allow_multapses=False
    )
    source, target, *_ = model.synapses()
    assert np.unique(source).tolist() == [*range(70, 80), *range(80, 100, 2)]
    assert np.array(np.unique(target, return_counts=True)).T.tolist() == [
        [it, 19] for it in (1, 71, 75, *range(80, 100))
    ]
    assert not np.any(source == target)
    assert model.connectivity().synapses.sum() == 19 * 23
    assert len(model.synapses(exc[[1, 2, 75]]).target) == 2 * 19


def test_arrays_count_within_the_parts_and_may_leave_weights_to_be_drawn(tmp_path: Path) -> None:
    model, exc, inh = two_populations()
    model.connect(exc[10:20], exc[78:] + inh[5:], rv.FromArrays([0, 9], [1, 2]), weight=rv.Gamma(2), delay=1)
    model.save(tmp_path / "model.toml")
    source, target, weight, _ = rv.Model.load(tmp_path / "model.toml").synapses()
    assert (source.tolist(), target.tolist()) == ([10, 19], [79, 85])
    assert 0 < weight[0] != weight[1]


def test_a_stimulus_reaches_only_its_neurons_with_their_own_numbers(tmp_path: Path) -> None:
    model, exc, inh = two_populations()
    model.stimulate(
        inh[[3]] + exc[4:6], rv.Current(rv.Schedule([0, 50], np.array([[900, 0, 0], [0, 0, 900]])))
    )
    model.stimulate(exc[np.arange(80) == 9], rv.Poisson(20_000, 50))
    run = rv.run(model, tmp_path / "store", 100, progress=False)
    assert set(run.spikes(stop=50).neurons) == {9, 83}
    assert set(run.spikes(start=50).neurons) == {5, 9}


def test_a_stimulus_reaches_each_neuron_of_a_union_once() -> None:
    model = rv.Model()
    cells = model.add_population("E", 4, record_V_m=True)
    model.stimulate(cells[:2] + cells[1:3], rv.Current(100))
    found = rv.run(model, 100, progress=False).voltages(start=99.9).values
    assert found.round(2).tolist() == [-66, -66, -66, -70]
    with pytest.raises(rv.ModelError, match="4 numbers for 3 neurons"):
        model.stimulate(cells[:2] + cells[1:3], rv.Current([1, 2, 3, 4]))


def test_all_members_of_a_union_record_the_variables_of_a_generator() -> None:
    model = rv.Model()
    union = model.add_population("A", 1) + model.add_population("B", 1)
    union.record(name for name in ["V_m"])
    assert set(rv.run(model, 1, progress=False).voltages().neurons) == {0, 1}


def test_an_array_is_refused_for_a_union_with_repeats() -> None:
    model = rv.Model()
    a, b = model.add_population("A", 3), model.add_population("B", 2)
    with pytest.raises(rv.ModelError, match="name each neuron once"):
        model.stimulate(b + a + a[:1], rv.Current([10, 20, 30, 40, 50]))
    model.stimulate(b + a + a[:1], rv.Current(rv.Schedule([1, 2], [10, 0])))


def test_parts_are_recorded_and_read(tmp_path: Path) -> None:
    def run(name: str, recorded: bool | slice) -> rv.Run:
        model = rv.Model()
        model.add_poisson_source("P", 10, 100)
        currents = np.linspace(400, 900, 60)
        model.add_population(
            "E", 60, params={"I_e": currents}, record_spikes=recorded, record_V_m=slice(5, 8)
        )
        return rv.run(model, tmp_path / name, 100, ranks=2, threads=1, window=30, progress=False)

    whole, partly = run("whole", True), run("partly", slice(1, None, 4))
    exc = whole.populations["E"]
    assert partly.digest == whole.digest
    assert partly.traced == [15, 16, 17]
    partly.verify()
    for ours, theirs in [("E", exc[1::4]), (exc[[5, 13]], exc[5] + exc[13]), (None, ["P", exc[1::4]])]:
        seen, expected = partly.spikes(ours), whole.spikes(theirs)  # type: ignore[arg-type]
        assert [it.tolist() for it in seen.trains()] == [it.tolist() for it in expected.trains()]
        assert seen.rate == expected.rate > 0
    every = whole.spikes(exc)
    assert whole.spikes(exc[[2, 3, 40]]).indices.tolist() == [it for it in every.indices if it in (2, 3, 40)]
    np.testing.assert_array_equal(partly.rates().hz, whole.rates().hz)
    np.testing.assert_array_equal(partly.rates("E", bin=10).hz, whole.rates(exc[1::4], bin=10).hz)
    with pytest.raises(rv.UsageError, match=r"neuron 2 .* not recorded"):
        partly.spikes(exc[1:4])
    with pytest.raises(rv.UsageError, match="only whole windows"):
        partly.rates("E", stop=45)
    assert rv.plot.raster(partly, "E").get_ylim() == (15, 0)
    rv.plot.rates(whole, exc[:5])


def pairs(model: rv.Model) -> list[tuple[float, ...]]:
    return sorted(zip(*(column.tolist() for column in model.synapses()), strict=True))


def test_neurons_count_in_the_order_in_which_they_were_chosen() -> None:
    model, exc, inh = two_populations()
    model.connect(exc[[7, 2, 5]], inh[[1]] + exc[[9, 0]], rv.OneToOne(), weight=[1, 2, 4], delay=1)
    model.connect(inh[::-1], exc[[30, 20]], rv.FromArrays([0, 19], [0, 1], delay=[2, 3]), weight=8)
    assert pairs(model) == [(2, 9, 2, 1), (5, 0, 4, 1), (7, 81, 1, 1), (80, 20, 8, 3), (99, 30, 8, 2)]
    model.connect(exc[[1, 0]], exc[70:72], "one_to_one", weight=1, delay=1)
    assert pairs(model)[:2] == [(0, 71, 1, 1), (1, 70, 1, 1)]

    model.stimulate(exc[[60, 40, 50]], rv.Current([900, 0, 500]))
    model.add_population("X", 3, currents=rv.Current([0, 900], neurons=[2, 0]), record_spikes=[2, 0])
    run = rv.run(model, 100, threads=1, progress=False)
    fast, silent, slow = map(len, run.spikes(exc[[60, 40, 50]]).trains())
    assert fast > slow > silent == 0
    assert [len(it) for it in run.spikes("X").trains()] == [fast, 0]


@pytest.mark.parametrize("kind", [np.array, list, scipy.sparse.coo_array, scipy.sparse.csc_matrix])
def test_a_matrix_has_a_row_for_each_target(kind: Callable[..., Any]) -> None:
    def connected(rule: Any = None, **values: Any) -> list[tuple[float, ...]]:
        model, exc, inh = two_populations()
        model.connect(exc[:3], inh[[5, 1]], rule, **values)
        return pairs(model)

    weights, delays = kind([[0, 2.0, 0], [-4.0, 0, 8.0]]), kind([[1, 2, 3], [4, 5, 6]])
    expected = [(0, 81, -4, 4), (1, 85, 2, 2), (2, 81, 8, 6)]
    assert connected(weight=weights, delay=delays) == connected(weights, delay=delays) == expected
    assert connected(kind([[False, True, False], [False] * 3]), weight=16, delay=1) == [(1, 85, 16, 1)]
    assert connected(weight=kind([[0.0] * 3] * 2), delay=1) == []
    everyone = connected(rv.AllToAll(), weight=weights, delay=delays)
    assert (len(everyone), [it for it in everyone if it[2]]) == (6, expected)


def test_a_population_sets_and_records_in_its_own_model() -> None:
    model, exc, inh = two_populations()
    untouched = model.copy()
    exc.set(I_e=100, V_m=-60)
    exc[[9, 4]].set({"I_e": [900, 0]}, tau_m=20).record(["V_m"], interval=1)
    inh.set(V_th=rv.Uniform(-56, -54))
    assert exc[3:11].get("I_e").tolist() == [100, 0, 100, 100, 100, 100, 900, 100]
    assert exc[[4, 5]].get("tau_m").tolist() == [20, 10]
    assert untouched.populations["E"].get("I_e").tolist() == [0] * 80
    with pytest.raises(AttributeError, match=r"set\(I_e="):
        exc.I_e = 5
    assert (inh[[1, 0]] + exc[0] + exc[2]).set(C_m=[1e3, 2e3, 3e3, 4e3], t_ref=3).get("t_ref").tolist() == [
        3
    ] * 4
    assert (exc[:3] + inh[:2]).get("C_m").tolist() == [3e3, 250, 4e3, 2e3, 1e3]
    noise = model.add_poisson_source("noise", 2, 5)
    assert noise[1].set(rate=0).get("rate").tolist() == [0]
    adaptive = model.add_population("A", 2, "aeif_cond_exp", record=["V_m", "w"])
    adaptive[1].set(w=2, b=3)
    assert (adaptive.get("w").tolist(), adaptive.get("a").tolist()) == ([0, 2], [4, 4])

    run = rv.run(model, 20, threads=1, progress=False)
    assert set(run.spikes("E").neurons) == {9}
    assert run.variables == {"V_m": [4, 9, 102, 103], "w": [102, 103]}
    with pytest.raises(rv.UsageError, match="belongs to a run"):
        run.populations["E"].set(I_e=1)


MISTAKES: list[tuple[Callable[[rv.Model, rv.Population, rv.Population], object], str]] = [
    (lambda m, exc, inh: m.connect(exc[80:], inh, rv.FixedIndegree(2), weight=1, delay=1), "0 sources"),
    (lambda m, exc, inh: exc[[]].set(tau_mem=5), 'did you mean "tau_m"'),
    (lambda m, exc, inh: exc[[5, 2, 5]], "twice"),
    (lambda m, exc, inh: inh[[20]], "below 20"),
    (lambda m, exc, inh: inh[[True, False]], "a mask"),
    (
        lambda m, exc, inh: m.connect(inh + exc, exc + inh, rv.FromParquet("synapses.parquet")),
        "order of the model",
    ),
    (lambda m, exc, inh: m.connect(exc[:3], inh[:4], rv.OneToOne(), weight=1, delay=1), "3 neurons to 4"),
    (lambda m, exc, inh: m.connect(exc[[2, 1]], inh, rv.OneToOne(), weight=1, delay=1), "2 neurons to 20"),
    (lambda m, exc, inh: m.connect(exc[[2, 1]], inh, rv.FromArrays([2], [0]), weight=1, delay=1), "from 0"),
    (lambda m, exc, inh: m.connect(exc, inh, weight=np.ones((80, 20)), delay=1), "transpose"),
    (lambda m, exc, inh: m.connect(exc, inh, weight=1, delay=1), "no rule"),
    (lambda m, exc, inh: m.connect(exc, inh, np.full((20, 80), 2), weight=1, delay=1), "holds weights"),
    (
        lambda m, exc, inh: m.connect(exc, inh, rv.FixedIndegree(2), weight=[1, 2], delay=1),
        "its own synapses",
    ),
    (lambda m, exc, inh: exc.set(tau_mem=5), 'did you mean "tau_m"'),
    (lambda m, exc, inh: exc[:2].set(tau_mem=5), 'did you mean "tau_m"'),
    (lambda m, exc, inh: exc[:2].set(I_e=1, tau_m=-5), "above 0"),
    (lambda m, exc, inh: exc[:2].set(I_e=[1, 2, 3]), "one for each"),
    (lambda m, exc, inh: exc[:2].set(tau_m=rv.Uniform(-1, 1)), "above 0"),
    (lambda m, exc, inh: exc.record("w"), "V_m"),
    (lambda m, exc, inh: m.add_population("X", 9, record=[0, 1]), "which variables"),  # type: ignore[list-item]
    (lambda m, exc, inh: m.stimulate(exc[:2] + inh[:2], rv.Current([1, 2, 3])), "3 numbers for 4 neurons"),
    (lambda m, exc, inh: m.stimulate(exc[:2], rv.Current(1, neurons=[0])), "twice"),
    (lambda m, exc, inh: m.stimulate(exc, rv.Sine(1, 1)), "one Current"),  # type: ignore[arg-type]
    (lambda m, exc, inh: m.add_population("X", 9, record_spikes=3), r"slice\(3\)"),
    (lambda m, exc, inh: m.stimulate(exc + inh, rv.Poisson([1] * 99 + [-1], 1)), "0 or more"),
]


@pytest.mark.parametrize(("mistake", "message"), MISTAKES)
def test_mistakes_are_explained_and_change_nothing(mistake: Callable[..., object], message: str) -> None:
    model, exc, inh = two_populations()
    before = model.to_dict()
    with pytest.raises(rv.RanvierError, match=message):
        mistake(model, exc, inh)
    assert model.to_dict() == before


def test_true_records_the_voltage_of_all_neurons() -> None:
    model = rv.Model()
    model.add_population("all", 7, record_V_m=True)
    model.add_population("none", 7, record_V_m=False)
    assert [it["record"]["V_m"]["neurons"] for it in model.to_dict()["populations"]] == [{}, 0]
    assert rv.run(model, 1, progress=False).traced == list(range(7))


@pytest.mark.parametrize(
    "keys",
    [
        lambda mask: {"record_spikes": mask},
        lambda mask: {"record_V_m": mask},
        lambda mask: {"currents": rv.Current(5.0, neurons=mask)},
        lambda mask: {"poisson": rv.Poisson(5.0, 1.0, neurons=mask)},
    ],
)
def test_a_mask_needs_an_entry_for_each_neuron(keys: Callable[[Any], dict[str, Any]]) -> None:
    rv.Model().add_population("a", 100, **keys(np.arange(100) % 3 == 0))
    with pytest.raises(rv.ModelError, match="10 entries for 100 neurons"):
        rv.Model().add_population("a", 100, **keys(np.arange(10) % 3 == 0))


def test_neurons_that_are_set_one_by_one_are_checked_and_leave_copies_alone() -> None:
    model = rv.Model()
    cells = model.add_population("cells", 100, params={"V_reset": np.linspace(-80, -60, 100)})
    before = model.copy()
    for index in range(100):
        cells[index].set(V_th=-79 + index, V_m=index)
    with pytest.raises(rv.ModelError, match="V_reset"):
        cells[99].set(V_m=0, V_th=-65)
    assert cells.get("V_th").tolist() == list(range(-79, 21))
    assert cells.get("V_m").tolist() == list(range(100))
    assert set(before.populations["cells"].get("V_th")) == {-55}


def test_the_tables_of_pandas_count_by_position_as_arrays_do() -> None:
    def model_with(convert: Callable[[Any], Any]) -> dict[str, Any]:
        model, exc, _ = two_populations()
        series = pd.Series([10.0, 20.0, 30.0], index=[2, 0, 1])
        schedule = rv.Schedule([1, 2], convert(pd.DataFrame([[10.0, 20.0], [30.0, 40.0]])))
        model.stimulate(exc[[2, 1, 0]], rv.Current(convert(series)))
        model.stimulate(exc[:2], rv.Current(schedule))
        model.add_population("two", 2, currents=rv.Current(schedule))
        return model.to_dict()

    assert model_with(lambda it: it) == model_with(np.asarray)


def test_numbers_below_a_mask_do_not_become_weights() -> None:
    model, exc, inh = two_populations()
    weights: Any = np.ma.masked_array(np.ones((2, 2)), np.eye(2, dtype=bool))
    with pytest.raises(rv.ModelError, match="masked"):
        model.connect(exc[:2], inh[:2], weight=weights, delay=1)
    with pytest.raises(rv.ModelError, match="masked"):
        model.connect(exc, inh, rv.FromArrays([0, 1], [0, 1], weights[0]), delay=1)


def test_spike_times_of_single_precision_stay_on_their_steps() -> None:
    model, times = rv.Model(), [1.1, 10.1, 100.3, 100.45]
    model.add_spike_source("given", [np.array(times, np.float32)])
    assert model.to_dict()["populations"][0]["params"]["times"] == [times]


def test_a_share_of_neurons_is_no_part_to_record() -> None:
    with pytest.raises(rv.ModelError, match="is no part"):
        rv.Model().add_population("E", 10, record_spikes=0.2)


@pytest.mark.parametrize("size", [2, 6])
def test_recording_all_neurons_holds_for_a_new_size(size: int) -> None:
    model = rv.Model()
    model.add_population("added", 3, record=["V_m"])
    model.add_population("asked", 3).record("V_m")
    for resized in model.scaled(size / 3), model.set("populations.*.size", size):
        assert rv.run(resized, 1, progress=False).traced == list(range(2 * size))


def test_asking_for_spikes_records_them() -> None:
    model = rv.Model()
    firing = {"I_e": 500}
    model.add_population("whole", 2, params=firing, record_spikes=False).record("spikes")
    model.add_population("part", 2, params=firing, record_spikes=False)[1].record(["spikes", "V_m"])
    model.add_population("anyway", 2, params=firing)[0].record("spikes")
    assert set(rv.run(model, 50, progress=False).spikes().neurons) == {0, 1, 3, 4, 5}
    with pytest.raises(rv.ModelError, match="whose spikes"):
        model.add_population("both", 2, record=["spikes"], record_spikes=False)


def test_a_part_follows_its_model_when_a_size_is_changed() -> None:
    model = rv.Model()
    model.add_population("A", 10)
    cells = model.add_population("B", 10)
    sliced, listed = cells[1:10:4], cells[[7, 2]]
    labels = {sliced: "sliced", listed: "listed"}
    model.set("populations.A.size", 20)
    assert (sliced.first, list(sliced.neurons), listed.neurons) == (20, [21, 25, 29], (27, 22))
    assert (listed[0].neurons, labels[cells[[7, 2]]]) == ((27,), "listed")
    model.set("populations.B.size", 8)
    with pytest.raises(rv.UsageError, match="below 8"):
        list(sliced.neurons)


def test_arrays_that_are_spelt_as_in_a_file_follow_the_order_of_the_chosen_neurons() -> None:
    def voltages(amplitude: Any) -> list[float]:
        model = rv.Model()
        first, second = (model.add_population(name, 3, record_V_m=True) for name in "AB")
        model.stimulate(second[1] + first[[2, 0]], rv.Current(amplitude))
        return list(rv.run(model, 1, progress=False).voltages().values)

    each = [100, 200, 300]
    assert voltages({"times": [0], "values": [each]}) == voltages(each)
    assert voltages({"sine": {"amplitude": each, "frequency": 50}}) == voltages(rv.Sine(each, 50))


def test_choosing_one_neuron_takes_no_memory_for_the_others() -> None:
    cells = rv.Model().add_population("E", 50_000_000)
    tracemalloc.start()
    try:
        assert cells[-1].neurons == (49_999_999,)
        assert tracemalloc.get_traced_memory()[1] < 1_000_000
    finally:
        tracemalloc.stop()


def test_a_part_can_be_set_where_the_rest_has_a_default() -> None:
    model = rv.Model()
    stated, floored = (
        model.add_population("A", 2, "aeif_cond_exp"),
        model.add_population("B", 2, "iaf_psc_alpha"),
    )
    stated[0].set(V_m=-60)
    floored[0].set(V_min=-71)
    floored.set(I_e=-1000).record("V_m")
    assert stated.get("V_m").tolist() == [-60, -70.6]
    assert rv.run(model, 200, progress=False).voltages().values[-2:] == pytest.approx([-71, -110])
    computed = rv.NeuronModel("computed", "v : mV", initial="v = -70; v += 1")
    with pytest.raises(rv.ModelError, match="the run works them out"):
        model.add_population("C", 2, computed)[0].set(v=0)


def test_an_iterator_in_a_stimulus_reaches_each_member_and_each_use() -> None:
    def stimulated(numbers: Callable[[list[float]], Any]) -> Any:
        model, exc, inh = two_populations()
        current = rv.Current(rv.Schedule(numbers([1, 2]), numbers([100, 0])))
        for target in exc + inh, inh:
            model.stimulate(target, current)
        spelt: Any = {"times": numbers([1, 2]), "values": numbers([100, 0])}
        model.stimulate(exc + inh, rv.Poisson(spelt, 1))
        sources = model.add_poisson_source("P", 2, 1) + model.add_poisson_source("Q", 2, 1)
        spelt = {"times": numbers([1, 2]), "values": numbers([100, 0])}
        sources.set(rate=spelt)
        return model.to_dict()

    assert stimulated(iter) == stimulated(list)


@pytest.mark.parametrize("nobody", [[], slice(0), np.zeros(80, bool), np.array([]), range(5, 5)])
def test_an_empty_selection_is_a_control_with_the_noise_and_the_synapses_of_the_rest(nobody: Any) -> None:
    def experiment(indices: Any) -> rv.Model:
        model, exc, inh = two_populations()
        part = exc[indices].set(I_e=-100, V_m=-80).record("V_m")
        model.stimulate(part, rv.Poisson(np.full(part.size, 100), -30))
        model.stimulate(part + inh[[]], rv.Current(np.full(part.size, -50)))
        model.connect(inh, part, rv.FixedIndegree(2), weight=-5, delay=1)
        model.connect(inh[:2], part, weight=np.full((part.size, 2), -1), delay=1)
        model.stimulate(exc + inh, rv.Poisson(8000, 25))
        model.connect(inh, exc, rv.FixedIndegree(3), weight=20, delay=1)
        model.add_population("X", 80, currents=rv.Current(1, neurons=indices), record_spikes=indices)
        return model

    control, treated = (rv.run(experiment(it), 100, threads=1, progress=False) for it in (nobody, [0, 1]))
    exc, part = control.populations["E"], control.populations["E"][nobody]
    assert len(control.model.synapses().source) == 80 * 3
    assert control.spikes(exc[2:]).steps.tolist() == treated.spikes(exc[2:]).steps.tolist() != []
    assert (len(control.spikes(part)), control.spikes(part).trains(), control.traced) == (0, [], [])
    assert len(treated.voltages(part)) == len(control.model.synapses(part).source) == 0
    assert np.isnan(control.rates([part, "I"], bin=50).hz).tolist() == [[True, True], [False, False]]
    assert len(control.weights(part).weight) == 0
    assert np.isnan(control.statistics(part).means[0]["rate_hz"])
    assert control.model.populations["E"][nobody].get("I_e").shape == (0,)
    rv.plot.raster(control, [part, "I"])


def test_binned_rates_name_a_population_that_was_not_recorded() -> None:
    model = rv.Model()
    model.add_population("hidden", 2, params={"I_e": 500}, record_spikes=False)
    model.add_population("seen", 2, params={"I_e": 500})
    run = rv.run(model, 100, threads=1, progress=False)
    for by in "population", "area":
        with pytest.warns(UserWarning, match="no binned rates of hidden"):
            rates = run.rates(bin=100, by=by)
        assert (rates.names, rates.hz.tolist()) == (["seen"], [[60]])


def test_a_stimulus_is_changed_through_what_stimulate_returns() -> None:
    model, exc, inh = two_populations()
    pulse = model.stimulate(inh[[3]] + exc[[5, 4]], rv.Current(0))
    pulse.set(amplitude=[900, 0, 900], stop=50)
    spikes = rv.run(model, 100, threads=1, progress=False).spikes()
    assert (set(spikes.neurons), spikes.times.max() < 51) == ({83, 4}, True)
    with pytest.raises(rv.UnknownNameError, match='"amplitude"'):
        pulse.set(amplitud=1)
    model.set("populations.E.currents", [rv.Current(1)])
    with pytest.raises(rv.ModelError, match="has replaced this stimulus"):
        pulse.set(amplitude=1)


def test_a_slice_of_a_strided_part_ends_within_its_population() -> None:
    model = rv.Model()
    cells = model.add_population("cells", 100)
    model.connect(cells[1::2][25:], cells[:1], rv.AllToAll(), weight=1, delay=1)
    assert sorted(model.synapses().source) == list(range(51, 100, 2))


def test_a_signal_takes_its_neurons_in_any_order() -> None:
    model = rv.Model()
    cells = model.add_population("cells", 20, params={"I_e": np.arange(20) * 10})
    cells[[17, 3]].record_signal("down", mean="V_m")
    cells[[3, 17]].record_signal("up", mean="V_m")
    run = rv.run(model, 10, threads=1, progress=False)
    np.testing.assert_array_equal(run.signal("down").values, run.signal("up").values)
