"""Synapses that each have parameters or first values of their own."""

from typing import Any

import numpy as np
import pytest

from .comparing import Both, assert_same, synapses, watch

SOURCES, TARGETS = 12, 9
RANGES: dict[str, dict[str, tuple[float, float]]] = {
    "tsodyks2_synapse": {"U": (0.1, 0.9), "u": (0, 1), "x": (0.2, 1), "tau_rec": (5, 90), "tau_fac": (0, 50)},
    "tsodyks_synapse": {
        "U": (0.1, 0.9),
        "x": (0.2, 0.7),
        "y": (0, 0.3),
        "tau_psc": (1, 9),
        "tau_rec": (5, 90),
    },
    "stdp_synapse": {
        "lambda": (0, 0.2),
        "mu_plus": (0, 1),
        "tau_plus": (5, 40),
        "Wmax": (35, 90),
        "Kplus": (0, 2),
    },
    "stdp_triplet_synapse": {"Aplus": (0, 1), "Aminus_triplet": (0, 0.3), "tau_plus_triplet": (50, 150)},
    "vogels_sprekeler_synapse": {"eta": (0, 2), "alpha": (0, 1), "tau": (5, 40), "Wmax": (40, 90)},
    "stdp_pl_synapse_hom": {"Kplus": (0, 2)},
    "stdp_nn_symm_synapse": {"lambda": (0, 0.2), "tau_plus": (5, 40)},
}


def neurons(nest: Any) -> tuple[Any, Any]:
    currents = np.linspace(450, 900, SOURCES), np.linspace(400, 600, TARGETS)
    sources, targets = (nest.Create("iaf_psc_exp", len(it), {"I_e": it}) for it in currents)
    return sources, targets


def arrays(model: str, shape: tuple[int, ...] = (TARGETS, SOURCES)) -> dict[str, Any]:
    random = np.random.default_rng(5)
    ranges = RANGES[model] | {"weight": (5, 40)}
    values = {name: random.uniform(low, high, shape) for name, (low, high) in ranges.items()}
    return values | {"delay": random.integers(10, 30, shape) / 10, "synapse_model": model}


@pytest.mark.parametrize("model", RANGES)
def test_arrays_of_parameters_give_nests_results_in_one_projection(both: Both, nest: Any, model: str) -> None:
    def script(nest: Any) -> Any:
        sources, targets = neurons(nest)
        nest.Connect(sources, targets, syn_spec=arrays(model))
        connections, results = nest.GetConnections(sources, targets), watch(nest, targets)
        before = synapses(connections, *RANGES[model])
        nest.Simulate(300.0)
        return before, results(), synapses(connections)

    assert_same(*both(script))
    assert len(nest._kernel.kernel.runner.projections.all) == 1


@pytest.mark.parametrize("model", ["tsodyks2_synapse", "stdp_synapse"])
def test_a_loop_may_give_more_sets_of_parameters_than_a_model_can_have_projections(
    both: Both, model: str
) -> None:
    def script(nest: Any) -> Any:
        (sources, targets), values = neurons(nest), arrays(model, (2100,))
        del values["synapse_model"]
        for at in range(2100):
            own: dict[str, Any] = {name: it[at] for name, it in values.items()} | {"synapse_model": model}
            own["weight"] /= 20
            nest.Connect(sources[at % SOURCES], targets[at % 7], syn_spec=own)
        results = watch(nest, targets)
        nest.Simulate(100.0)
        return results(), synapses(nest.GetConnections(sources, targets))

    assert_same(*both(script))


@pytest.mark.parametrize("time", [100.0, 100.4])
@pytest.mark.parametrize(
    ("model", "name", "factor"),
    [
        ("stdp_synapse", "lambda", 0.3),
        ("stdp_synapse", "alpha", 0.3),
        ("stdp_synapse", "weight", 4),
        ("stdp_nn_symm_synapse", "lambda", 0),
        ("tsodyks2_synapse", "weight", 0.5),
        ("tsodyks_synapse", "weight", -7),
    ],
)
def test_values_of_some_such_synapses_change_after_simulate(
    both: Both, model: str, name: str, factor: float, time: float
) -> None:
    def script(nest: Any) -> Any:
        sources, targets = neurons(nest)
        nest.Connect(sources, targets, syn_spec=arrays(model))
        results, some = watch(nest, targets), nest.GetConnections(sources[3:], targets)
        nest.Simulate(time)
        some.set({name: np.multiply(some.get(name), factor * np.divide(some.target, 20)).tolist()})
        nest.Simulate(100.0)
        return results(), synapses(nest.GetConnections(sources, targets), name)

    assert_same(*both(script))


@pytest.mark.parametrize("size", [SOURCES, 300], ids=["listed", "rule"])
@pytest.mark.parametrize("differ", [False, True])
@pytest.mark.parametrize(("model", "names"), [("tsodyks2_synapse", "xu"), ("tsodyks_synapse", "xyu")])
def test_the_state_of_short_term_plasticity_is_read_after_simulate(
    both: Both, model: str, names: str, differ: bool, size: int
) -> None:
    def script(nest: Any) -> Any:
        sources = nest.Create("iaf_psc_exp", size, {"I_e": np.linspace(450, 900, size)})
        common = {"synapse_model": model, "U": 0.3, "tau_fac": 30.0, "tau_rec": 50.0, "delay": 1.5}
        nest.Connect(
            sources,
            targets := neurons(nest)[1],
            syn_spec=arrays(model, (TARGETS, size)) if differ else common,
        )
        connections, results, states = nest.GetConnections(sources, targets), watch(nest, targets), []
        for time in 60.0, 20.7, 9.0:
            nest.Simulate(time)
            states.append(synapses(connections, *names))
        return states, results()

    assert_same(*both(script))


@pytest.mark.parametrize("weight", [0.0, -3.0, 500.0])
def test_that_state_is_read_while_new_weights_wait_for_the_next_simulate(both: Both, weight: float) -> None:
    def script(nest: Any) -> Any:
        sources, targets = neurons(nest)
        nest.Connect(sources, targets, syn_spec={"synapse_model": "tsodyks2_synapse", "weight": 30.0})
        connections, results = nest.GetConnections(sources, targets), watch(nest, targets)
        nest.Simulate(60.0)
        connections.weight = weight
        state = synapses(connections, "x", "u")
        nest.Simulate(40.0)
        return state, results()

    assert_same(*both(script))


_EACH = np.linspace(0.1, 0.2, 17)[:, None]


@pytest.mark.parametrize(
    ("model", "params", "change"),
    [
        ("stdp_synapse", {"lambda": _EACH}, {"weight": 0.0}),
        ("stdp_synapse", {"alpha": _EACH, "lambda": 0.0}, {"lambda": 0.1}),
        ("stdp_synapse", {"Wmax": 40.0}, {"weight": 10.0}),
        ("stdp_triplet_synapse", {"Aminus": _EACH}, {"Aplus": 1.0}),
        ("stdp_triplet_synapse", {"Wmax": 40.0, "Aplus": 1.0}, {"weight": 10.0}),
        ("vogels_sprekeler_synapse", {"alpha": _EACH, "Wmax": 90.0}, {"eta": 1.0}),
        ("stdp_pl_synapse_hom", {"Kplus": _EACH}, {"mu": 0.1}),
    ],
)
def test_a_change_after_a_long_silence(
    both: Both, model: str, params: dict[str, Any], change: dict[str, float]
) -> None:
    def script(nest: Any) -> Any:
        cues = nest.Create("spike_train_injector", params={"spike_times": [13.0, 13.5, 14.0, 5050.0]})
        cells = nest.Create("iaf_psc_exp", 17, {"I_e": 500.0})
        nest.Connect(cues, cells, syn_spec={"synapse_model": model, "weight": 50.0} | params)
        nest.Simulate(20.0)
        cells.I_e = 0.0 if "lambda" not in change else 500.0
        nest.Simulate(4980.3)
        if model.endswith("_hom"):
            nest.SetDefaults(model, change)
        else:
            nest.GetConnections(cues).set(change)
        nest.Simulate(100.0)
        return synapses(nest.GetConnections(cues))

    assert_same(*both(script))


def test_single_weights_of_a_rule_are_set_once_its_state_has_been_read(both: Both, nest: Any) -> None:
    def script(nest: Any, reads_first: bool = True) -> Any:
        cells = nest.Create("iaf_psc_exp", 120, {"I_e": np.linspace(400, 900, 120)})
        nest.Connect(cells, cells, syn_spec={"synapse_model": "tsodyks_synapse", "delay": 1.5})
        connections, results = nest.GetConnections(cells[::2]), watch(nest, cells[:5])
        nest.Simulate(30.0)
        states = [synapses(connections, "x")] if reads_first else []
        connections.weight = np.add(connections.source, connections.target) / 9
        states.append(synapses(connections, "x", "u"))
        nest.Simulate(30.0)
        return states, synapses(connections, "weight", "x"), results()

    assert_same(*both(script))
    nest.ResetKernel()
    with pytest.raises(nest.Unsupported, match="read it once before setting them"):
        script(nest, reads_first=False)


def test_a_few_values_give_projections_in_their_order_so_that_old_stores_resume(nest: Any) -> None:
    cells, alphas = nest.Create("iaf_psc_exp", 5), [1.2, 0.8, 1.0, 0.9, 1.1]
    nest.Connect(cells, cells, "one_to_one", {"synapse_model": "stdp_synapse", "alpha": np.array(alphas)})
    nest.Simulate(1.0)
    assert [it["params"]["alpha"] for it in nest.get_run().model.to_dict()["projections"]] == sorted(alphas)


@pytest.mark.parametrize("name", ["tau_x", "x_bar", "Wmax"])
def test_clopath_synapses_may_each_have_their_own_value(both: Both, name: str) -> None:
    def script(nest: Any) -> Any:
        nest.set(min_delay=1.0, max_delay=5.0)
        sources = nest.Create("iaf_psc_exp", 20, {"I_e": 900.0})
        target = nest.Create("aeif_psc_delta_clopath", params={"I_e": 1000.0})
        own = {"synapse_model": "clopath_synapse", "weight": 0.1, name: [np.linspace(5, 30, 20)]}
        nest.Connect(sources, target, syn_spec=own)
        nest.Simulate(50.0)
        return synapses(nest.GetConnections())

    assert_same(*both(script), within=1e-5)


def test_the_state_of_a_synapse_onto_a_parrot_is_refused(nest: Any) -> None:
    nest.Connect(nest.Create("parrot_neuron"), nest.Create("parrot_neuron"), syn_spec="tsodyks2_synapse")
    nest.Simulate(5.0)
    with pytest.raises(nest.Unsupported, match="onto parrots"):
        nest.GetConnections().get("x")
    nest.Simulate(5.0)
