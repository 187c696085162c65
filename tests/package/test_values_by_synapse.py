"""Parameters and first values that are arrays, with a value for each synapse."""

import json
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import ranvier as rv

QUIET: dict[str, Any] = {"threads": 1, "progress": False}
SOURCES, TARGETS, COUNT, END = 9, 7, 150, 2400

OWN = rv.SynapseModel(
    "own",
    "w : 1; dx/dt = (1 - x)/tau_rec : 1; da/dt = -a/(20*ms) : 1; db/dt = -b/(20*ms) : 1; tag : 1; twice : 1",
    on_pre="weight = w*U*x; x -= U*x; a += 1; w -= A*b*tag",
    on_post="b += 1; w += A*a",
    initial="x = 1; tag = 1; twice = 2*tag",
    weights={"min": 0, "max": 90},
    params={"U": 0.5, "tau_rec": 100, "A": 0.1},
    requires="U > A",
)
# For each synapse model, the ranges of some of its parameters.
RANGES: dict[Any, dict[str, tuple[float, float]]] = {
    "own": {"U": (0.3, 0.9), "tau_rec": (5, 90), "A": (0, 0.25)},
    "tsodyks_synapse": {
        "U": (0.1, 0.9),
        "x": (0.2, 0.7),
        "y": (0, 0.3),
        "tau_psc": (1, 9),
        "tau_fac": (0, 50),
    },
    "tsodyks2_synapse": {"u": (0, 1), "tau_rec": (5, 90)},
    "stdp_synapse": {
        "lambda": (0, 0.1),
        "alpha": (0.5, 2),
        "mu_plus": (0, 1),
        "tau_plus": (5, 40),
        "Wmax": (40, 90),
    },
    "stdp_pl_synapse_hom": {"lambda": (0, 0.02), "mu": (0, 0.5), "Kplus": (0, 2)},
    "stdp_triplet_synapse": {"Aplus": (0, 1), "Aminus": (0, 1), "Kplus_triplet": (0, 3), "Wmax": (40, 90)},
    "vogels_sprekeler_synapse": {"eta": (0, 1), "alpha": (0, 3), "tau": (5, 40), "Wmax": (40, 90)},
    "stdp_nn_restr_synapse": {"lambda": (0, 0.2), "tau_plus": (5, 40)},
}


def neurons() -> tuple[rv.Model, rv.Population, rv.Population]:
    """One source falls silent for longer than the time after which synapses catch up with their targets."""
    model, random = rv.Model(), np.random.default_rng(1)
    trains = [np.sort(random.integers(1, 10 * END, 50)) / 10 for _ in range(SOURCES - 1)]
    sources = model.add_spike_source("S", [*trains, [3.0, 9.0, 9.0]])
    targets = model.add_population(
        "T", TARGETS, params={"I_e": np.linspace(380, 500, TARGETS)}, record_V_m=True
    )
    return model, sources, targets


def rows(name: str, sets: int = COUNT, sign: int = 1) -> tuple[dict[str, Any], dict[str, Any]]:
    """Return a list with multapses that agree in weight and delay, and so many `sets` of parameters."""
    random = np.random.default_rng(2)
    columns = {"source": random.integers(SOURCES, size=COUNT), "target": random.integers(TARGETS, size=COUNT)}
    columns |= {
        "weight": sign * random.choice([10.0, 35.0], COUNT),
        "delay": random.choice([1.0, 2.5], COUNT),
    }
    params = {key: np.resize(random.uniform(*it, sets), COUNT) for key, it in RANGES[name].items()}
    return columns, params | ({"Wmax": sign * params["Wmax"]} if "Wmax" in params else {})


def listed(name: str, columns: dict[str, Any], params: dict[str, Any], **keys: Any) -> rv.Model:
    model, sources, targets = neurons()
    own = OWN if name == "own" else name
    model.connect(sources, targets, rv.FromArrays(**columns), synapse_model=own, params=params, **keys)
    return model


def ordered(synapses: Any) -> Any:
    table = np.column_stack([synapses.target, synapses.source, synapses.delay, synapses.weight])
    return table[np.lexsort(table.round(7).T[::-1])]


@pytest.mark.parametrize("timing", ["dendritic", "partly axonal", "axonal", "none", "inhibitory"])
@pytest.mark.parametrize("name", RANGES)
def test_arrays_give_what_a_projection_for_each_set_of_parameters_gives(name: str, timing: str) -> None:
    learns = not name.startswith("tsodyks")
    is_signed = "Wmax" in RANGES[name] or not learns
    columns, params = rows(name, sets=5, sign=-1 if timing == "inhibitory" and is_signed else 1)
    if timing in ("axonal", "none"):
        columns["delay"] = np.full(COUNT, float(timing == "axonal"))
    axonal = {"partly axonal": 0.4, "axonal": 1.0}.get(timing) if learns else None
    apart, sources, targets = neurons()
    for first in range(5):
        rule = rv.FromArrays(**{key: it[first::5] for key, it in columns.items()})
        own = {key: it[first] for key, it in params.items()}
        model = OWN if name == "own" else name
        apart.connect(sources, targets, rule, synapse_model=model, params=own, axonal_delay=axonal)
    ours, theirs = (
        rv.run(it, END, **QUIET) for it in (listed(name, columns, params, axonal_delay=axonal), apart)
    )
    assert ours.digest == theirs.digest
    np.testing.assert_allclose(ours.voltages().values, theirs.voltages().values, atol=1e-6, rtol=0)
    if learns:
        np.testing.assert_allclose(ordered(ours.weights()), ordered(theirs.weights()), atol=1e-10, rtol=0)
        assert len(np.unique(ours.weights().weight)) > COUNT / 4


@pytest.mark.parametrize("name", RANGES)
def test_ranks_stages_forks_and_replays_keep_the_bits(name: str, tmp_path: Path) -> None:
    learns = not name.startswith("tsodyks")
    columns, params = rows(name)
    del columns["delay"]
    record = {"weights": {"interval": 50}} if learns else None
    model = listed(name, columns, params, delay=rv.Uniform(1, 1.2), record=record)
    whole = rv.run(model, 300, **QUIET)
    first = rv.run(model, tmp_path / "staged", 130, ranks=3, threads=2, progress=False)
    fork = rv.run(model, 300, start_from=first, ranks=2, threads=1, progress=False)
    staged = rv.run(model, tmp_path / "staged", 300, **QUIET)
    assert staged.digest == whole.digest
    for run in staged, fork:
        np.testing.assert_array_equal(run.voltages().values[-500:], whole.voltages().values[-500:])
        if learns:
            np.testing.assert_array_equal(run.weights().weight, whole.weights().weight)
    if learns:
        np.testing.assert_array_equal(staged.weight_traces().weights, whole.weight_traces().weights)
        np.testing.assert_array_equal(
            whole.replay_weights("S", "T", interval=50).weights, whole.weight_traces().weights
        )


def test_first_values_take_the_place_of_the_models_and_multapses_keep_their_order() -> None:
    columns, _ = rows("own")
    tags, traces = np.arange(COUNT)[::-1] / 7, np.linspace(0, 1, COUNT)
    order = np.lexsort([columns[it] for it in ("weight", "delay", "source", "target")])
    with rv.Simulation(
        listed("own", columns, {}, initial={"tag": tags, "a": traces}), ranks=2, **QUIET
    ) as it:
        for variable, values in {"tag": tags, "twice": 2 * tags, "a": traces, "x": np.ones(COUNT)}.items():
            np.testing.assert_array_equal(it.weights(variable=variable).weight, values[order])


def test_a_later_stage_may_bring_other_values_of_a_parameter_that_only_statements_read() -> None:
    columns, params = rows("own")
    later = params | {"A": params["A"][::-1]}
    first = rv.run(listed("own", columns, params), 100, **QUIET)
    fork = rv.run(listed("own", columns, later), 200, start_from=first, **QUIET)
    # A variable can be set for each synapse, so it does the same by another way.
    keys = {key: it for key, it in vars(OWN).items() if key not in ("equations", "params", "requires")}
    rule = rv.SynapseModel(**keys, equations=OWN.equations + "; A : 1", params={"U": 0.5, "tau_rec": 100})
    model, sources, targets = neurons()
    model.connect(sources, targets, rv.FromArrays(**columns, values=params), synapse_model=rule)
    with rv.Simulation(model, **QUIET) as simulation:
        simulation.advance(100)
        order = np.lexsort([columns[it] for it in ("weight", "delay", "source", "target")])
        simulation.set_weights(later["A"][order], variable="A")
        simulation.advance(100)
        np.testing.assert_allclose(fork.weights().weight, simulation.weights().weight, rtol=1e-12)
    with pytest.raises(rv.RanvierError, match="tau_rec is listed from"):
        rv.run(
            listed("own", columns, params | {"tau_rec": params["tau_rec"][::-1]}),
            200,
            start_from=first,
            **QUIET,
        )


def test_a_file_means_the_same_in_any_order_of_its_rows(tmp_path: Path) -> None:
    columns, params = rows("own")
    del columns["weight"]

    def model_of(name: str, order: Any, factor: float = 1) -> rv.Model:
        table = {key: it[order] for key, it in (columns | params | {"A": factor * params["A"]}).items()}
        pq.write_table(pa.table(table), tmp_path / name, row_group_size=40)
        model, sources, targets = neurons()
        model.connect(
            sources, targets, rv.FromParquet(tmp_path / name), weight=rv.Uniform(5, 40), synapse_model=OWN
        )
        return model

    first = rv.run(model_of("a.parquet", slice(None)), 200, **QUIET)
    second = rv.run(model_of("b.parquet", np.random.default_rng(3).permutation(COUNT)), 200, ranks=3, **QUIET)
    np.testing.assert_array_equal(first.weights().weight, second.weights().weight)
    with pytest.raises(rv.RanvierError, match='the same column "repeat"'):
        rv.run(model_of("c.parquet", slice(None), 0.5), 300, start_from=first, **QUIET)


def test_matrices_and_flat_arrays_follow_the_neurons_as_they_were_chosen() -> None:
    matrix = np.arange(TARGETS * SOURCES).reshape(TARGETS, SOURCES) + 1.0
    for rule, tags in (rv.AllToAll(), matrix), (rv.AllToAll(), matrix.ravel()), (matrix % 3 > 0, matrix):
        model, sources, targets = neurons()
        model.connect(
            sources[::-1], targets, rule, weight=1, delay=1, synapse_model=OWN, initial={"tag": tags}
        )
        copy = rv.Model.from_dict(json.loads(json.dumps(model.to_dict())))
        found = rv.run(copy, 1, **QUIET).weights(variable="tag")
        np.testing.assert_array_equal(
            found.weight, matrix[found.target - SOURCES, SOURCES - 1 - found.source]
        )


def test_a_built_in_rule_takes_a_distribution() -> None:
    model, sources, targets = neurons()
    for rate in rv.Uniform(0.01, 0.02), 0.01, 0.02:
        params = {"lambda": rate, "alpha": 0, "Wmax": "100*pA"}
        model.connect(
            sources,
            targets,
            rv.AllToAll(),
            weight="1*pA",
            delay=1,
            synapse_model="stdp_synapse",
            params=params,
        )
    run = rv.run(model, 500, **QUIET)
    drawn, least, greatest = (run.weights(projection=it).weight for it in range(3))
    has_learnt = least > 1.001
    assert has_learnt.sum() > 50
    assert ((least < drawn) & (drawn < greatest))[has_learnt].all()


def test_the_plan_counts_eight_bytes_for_each_value() -> None:
    places, planned = np.arange(2_000_000), []
    for params in {}, {"U": 0.3 + places / 1e7, "A": places / 1e7}:
        model = rv.Model()
        cells = model.add_population("E", 2000)
        rule = rv.FromArrays(places % 2000, places // 1000)
        model.connect(cells, cells, rule, weight=1, delay=1, synapse_model=OWN, params=params)
        planned.append(rv.plan(model, 10, threads=1)["memory_per_rank_mib"])
    assert planned[1] - planned[0] >= 16 * len(places) / 2**20


@pytest.mark.parametrize(
    ("name", "params", "message"),
    [
        ("own", {"V": [1, 2]}, 'unknown column "V"'),
        ("own", {"w": [1, 2]}, 'unknown column "w"'),
        ("own", {"U": [1, 2, 3]}, "there are 2 synapses"),
        ("own", {"U": [1, np.nan]}, "a U of NaN"),
        ("own", {"delay": [1, 2]}, "its own use for the name delay"),
        ("own", {"U": [0.5, 0.2], "A": [0.4, 0.3]}, "from neuron 1 to 10, the model requires U > A"),
        ("static_synapse", {"U": [1, 2]}, 'unknown column "U"'),
        ("bernoulli_synapse", {"p_transmit": [0, 1]}, "the same p_transmit"),
        ("tsodyks2_synapse", {"U": [0.5, 1.5]}, "a synapse has a U of 1.5"),
        ("tsodyks_synapse", {"x": [0.9, 0.6], "y": [0.1, 0.5]}, "x and y add up to more than 1"),
        ("stdp_synapse", {"tau_plus": [0, 9]}, "a synapse has a tau_plus of 0"),
        ("stdp_synapse", {"Wmax": [-9, 9]}, "both signs"),
        ("stdp_pl_synapse_hom", {"Wmax": [8, 9]}, "one limit for all"),
    ],
)
def test_what_cannot_be_honoured_is_refused(name: str, params: dict[str, Any], message: str) -> None:
    with pytest.raises(rv.RanvierError, match=message):
        rv.run(listed(name, {"source": [0, 1], "target": [0, 1]}, params, weight=1, delay=1), 1, **QUIET)


def test_a_random_rule_takes_no_array() -> None:
    model, sources, targets = neurons()
    with pytest.raises(rv.ModelError, match="chooses its own synapses"):
        model.connect(
            sources, targets, rv.FixedIndegree(1), weight=1, delay=1, synapse_model=OWN, params={"U": [1] * 7}
        )


@pytest.mark.parametrize("rate", [[0.1], 0.1])
def test_a_lesion_lasts_after_a_long_silence(rate: Any) -> None:
    model = rv.Model()
    source, target = model.add_spike_source("S", [[10, 5100]]), model.add_spike_source("T", [[15]])
    rule: Any = {"synapse_model": "stdp_pl_synapse_hom", "params": {"lambda": rate}}
    model.connect(source, target, rv.OneToOne(), weight=50, delay=1, **rule)
    with rv.Simulation(model, **QUIET) as simulation:
        simulation.advance(5000)
        simulation.set_weights(0)
        simulation.advance(200)
        assert simulation.weights().weight.tolist() == [0]


@pytest.mark.parametrize("delay", [np.ones(48), 1 + np.arange(48) % 29], ids=["one delay", "many"])
@pytest.mark.parametrize(("rule", "name"), [("stdp_synapse", "lambda"), ("stdp_triplet_synapse", "Aplus")])
def test_silent_sources_keep_just_the_spikes_that_they_await(
    rule: str, name: str, delay: Any, tmp_path: Path
) -> None:
    """An array of equal values gives what the number gives, on any ranks, and the state does not grow."""

    def simulate(rate: Any, store: str, stage_ms: int, **options: Any) -> tuple[Any, list[int]]:
        model, sizes = rv.Model(dt=1), []
        trains = [[10, 59_000], [], [3000, 3010, 21_000, 59_500], [*range(700, 60_000, 1100)]]
        sources = model.add_spike_source("S", trains)
        targets = model.add_spike_source("T", [[*range(5 + it, 60_000, 37 + it)] for it in range(12)])
        keys: Any = {"synapse_model": rule, "params": {name: rate}}
        pairs = rv.FromArrays(np.arange(48) % 4, np.arange(48) // 4, delay=delay)
        model.connect(sources, targets, pairs, weight=50, **keys)
        with rv.Simulation(model, tmp_path / store, **QUIET | options) as simulation:
            while simulation.time < 60_000:
                simulation.run(stage_ms)
                sizes.append(sum(it.stat().st_size for it in (tmp_path / store).glob("state/*/*.part")))
                if simulation.time == 40_000:
                    simulation.scale_weights(0.5)
            return simulation.weights().weight, sizes

    whole, (_, earlier, later) = simulate(np.full(48, 0.01), "whole", 20_000)
    np.testing.assert_array_equal(simulate(np.full(48, 0.01), "cut", 5000, ranks=3)[0], whole)
    np.testing.assert_allclose(simulate(0.01, "built in", 20_000)[0], whole, rtol=1e-9)
    assert later < 1.2 * earlier


@pytest.mark.parametrize("sign", [1, -1])
def test_a_scaled_weight_stops_at_its_own_bound(sign: int) -> None:
    model = rv.Model()
    neurons = model.add_population("E", 2)
    rule: Any = {"synapse_model": "stdp_synapse", "params": {"Wmax": [10 * sign, 100 * sign]}}
    model.connect(neurons, neurons, rv.OneToOne(), weight=8 * sign, delay=1, **rule)
    with rv.Simulation(model, **QUIET) as simulation:
        simulation.scale_weights(5)
        assert simulation.weights().weight.tolist() == [10 * sign, 40 * sign]
        assert simulation.run(1).weights().weight.tolist() == [10 * sign, 40 * sign]
