"""Random scripts give another draw of NEST's law."""

from typing import Any

import numpy as np
import pytest

from .comparing import Both, Script, assert_same, assert_same_law, synapses

RULES: dict[str, Script] = {
    "indegree": lambda _: {"rule": "fixed_indegree", "indegree": 40},
    "outdegree": lambda _: {"rule": "fixed_outdegree", "outdegree": 90, "allow_multapses": False},
    "total": lambda _: {"rule": "fixed_total_number", "N": 9000, "allow_autapses": False},
    "bernoulli": lambda _: {"rule": "pairwise_bernoulli", "p": 0.2, "allow_autapses": False},
    "poisson": lambda _: {"rule": "pairwise_poisson", "pairwise_avg_num_conns": 0.3},
    "symmetric": lambda _: {
        "rule": "symmetric_pairwise_bernoulli",
        "p": 0.1,
        "allow_autapses": False,
        "make_symmetric": True,
    },
    "drawn degree": lambda nest: {"rule": "fixed_indegree", "indegree": nest.random.normal(30, 5)},
}

VALUES: dict[str, Script] = {
    "redrawn": lambda nest: nest.math.redraw(nest.random.normal(1.5, 0.75), 0.05, np.inf),
    "clipped": lambda nest: 4 - 2 * nest.math.min(nest.math.max(nest.random.normal(1, 1), 0), 1.5),
    "lognormal": lambda nest: nest.random.lognormal(0.1, 0.4) / 2 + 0.3,
    "exponential": lambda nest: 9 - nest.math.redraw(nest.random.exponential(2), 0.5, 8),
    "uniform": lambda nest: -nest.random.uniform(-3, -1),
    "a sum": lambda nest: nest.random.uniform(1, 2) + nest.random.uniform_int(3) ** 2,
    "a choice": lambda nest: nest.logic.conditional(
        nest.random.uniform() < 0.3, 1, nest.math.exp(nest.random.uniform())
    ),
}


@pytest.mark.parametrize("name", RULES)
@pytest.mark.parametrize("weight", ["uniform", "a sum"], ids=["by the ranks", "by the script"])
def test_rules(both: Both, name: str, weight: str) -> None:
    def script(nest: Any) -> Any:
        cells = nest.Create("iaf_psc_exp", 150) + nest.Create("iaf_psc_delta", 150)
        nest.Connect(
            cells[:200],
            cells[50:],
            RULES[name](nest),
            {} if name == "symmetric" else {"weight": VALUES[weight](nest)},
        )
        source, target = synapses(nest.GetConnections()).T[:2].astype(int)
        assert nest.num_connections == len(source)
        repeats = np.unique(source * 1000 + target, return_counts=True)[1]
        facts = np.bincount(source)[1:], np.bincount(target)[51:], repeats
        return facts, [(source == target).any(), repeats.max() > 1]

    ours, theirs = both(script)
    assert_same_law(ours[0], theirs[0])
    assert ours[1] == theirs[1]


@pytest.mark.parametrize("name", VALUES)
def test_parameters(both: Both, name: str) -> None:
    def script(nest: Any) -> Any:
        cells = nest.Create("iaf_psc_exp", 2000, {"I_e": (value := VALUES[name](nest))})
        nest.Connect(cells[:100], cells[:100], syn_spec={"weight": value, "delay": value})
        delay, weight = synapses(nest.GetConnections()).T[2:]
        return cells.I_e, weight, delay, weight * delay

    assert_same_law(*both(script))


def test_collocated_synapses_share_their_pairs_and_not_their_values(nest: Any) -> None:
    cells, drawn = (
        nest.Create("iaf_psc_exp_multisynapse", 300, {"tau_syn": [1.0, 2.0, 3.0]}),
        nest.random.uniform(1, 9),
    )
    specs = [
        {"receptor_type": at, "weight": drawn, "delay": it} for at, it in enumerate([drawn, drawn, 1.0], 1)
    ]
    nest.Connect(cells, cells, {"rule": "fixed_indegree", "indegree": 30}, nest.CollocatedSynapses(*specs))
    rows = synapses(nest.GetConnections(), "receptor")
    first, second, third = (rows[rows[:, 4] == it] for it in (1, 2, 3))
    assert len(first) == 9000
    assert_same([second[:, :2], third[:, :2]], [first[:, :2]] * 2)
    assert all(abs(np.corrcoef(first[:, it], second[:, it])[0, 1]) < 0.1 for it in (2, 3))


SINE = {"rate": 60.0, "amplitude": 50.0, "frequency": 10.0, "phase": 70.0}
GENERATORS: dict[str, dict[str, Any]] = {
    "poisson_generator": {"rate": 60.0},
    "inhomogeneous_poisson_generator": {"rate_times": [1.0, 120.0], "rate_values": [100.0, 30.0]},
    "sinusoidal_poisson_generator": SINE,
    "sinusoidal_gamma_generator": {**SINE, "order": 4.5},
    "gamma_sup_generator": {"rate": 20.0, "gamma_shape": 4, "n_proc": 3},
    "ppd_sup_generator": {
        "rate": 30.0,
        "dead_time": 20.0,
        "n_proc": 2,
        "frequency": 10.0,
        "relative_amplitude": 0.8,
    },
    "pulsepacket_generator": {"pulse_times": [60.0, 110.0, 250.0], "activity": 4, "sdev": 5.0},
    "mip_generator": {"rate": 150.0, "p_copy": 0.4},
}


@pytest.mark.parametrize("model", GENERATORS)
@pytest.mark.parametrize("target", ["spike_recorder", "parrot_neuron", "iaf_psc_delta"])
def test_trains(both: Both, model: str, target: str) -> None:
    def script(nest: Any) -> Any:
        senders = nest.Create(model, 1000, {**GENERATORS[model], "start": 20.0, "stop": 300.0})
        if target != "spike_recorder":
            repeaters = nest.Create(target, 1000, {"t_ref": 0.0} if "iaf" in target else {})
            nest.Connect(senders, repeaters, "one_to_one", {"weight": 99.0, "delay": 8.0})
            senders = repeaters
        nest.Connect(senders, recorder := nest.Create("spike_recorder"))
        with nest.RunManager():
            for _ in range(7):
                nest.Run(50.0)
        events = recorder.events
        trains = [
            np.append(np.sort(events["times"][events["senders"] == it]), [400, 400])
            for it in senders.tolist()
        ]
        return [
            [len(it) for it in trains],
            *np.transpose([[it[0], *np.diff(it[it > 100][:2], prepend=0)] for it in trains]),
        ]

    assert_same_law(*both(script))


@pytest.mark.parametrize("model", ["iaf_psc_delta", "iaf_psc_exp", "iaf_cond_exp", "parrot_neuron"])
def test_the_very_steps_in_which_poisson_input_arrives(both: Both, model: str) -> None:
    def script(nest: Any) -> Any:
        rates = {"rate_times": [2.0, 4.3, 9.0], "rate_values": [4e5, 0.0, 4e5], "stop": 14.0}
        steady = nest.Create("poisson_generator", params={"rate": 4e5, "start": 1.0, "stop": 6.0})
        generators = steady + nest.Create("inhomogeneous_poisson_generator", params=rates)
        quick = {"iaf_psc_delta": {"tau_m": 0.005}, "parrot_neuron": {}}.get(model, {"tau_syn_ex": 0.005})
        nest.Connect(
            generators, cells := nest.Create(model, 2, quick), "one_to_one", {"delay": 1.3, "weight": 0.1}
        )
        variable = {"iaf_psc_delta": "V_m", "iaf_psc_exp": "I_syn_ex", "iaf_cond_exp": "g_ex"}.get(model)
        device = (
            nest.Create("multimeter", params={"record_from": [variable], "interval": 0.1})
            if variable
            else nest.Create("spike_recorder")
        )
        nest.Connect(*((device, cells) if variable else (cells, device)))
        for change in {"stop": 99.0}, {"rate": 0.0}, {"rate": 4e5}, {}:
            nest.Simulate(10.0)
            steady.set(change)
        events = device.events
        has_input = events[variable] + 70 * (variable == "V_m") > 0.05 if variable else slice(None)
        return np.unique(np.column_stack([events["senders"], events["times"]])[has_input], axis=0)

    ours, theirs = both(script)
    assert len(theirs) > 200
    assert_same(ours, theirs)


def test_noise_and_many_generators_onto_one_neuron(both: Both) -> None:
    def script(nest: Any) -> Any:
        cells, seen = nest.Create("iaf_psc_exp", 2000, {"V_th": 1e300}), []
        noise = nest.Create("noise_generator", 2, {"mean": [50.0, -20.0], "std": [100.0, 300.0], "dt": 0.5})
        nest.Connect(noise, cells[:1000], syn_spec={"weight": 1.5})
        trains = nest.Create("poisson_generator", 5, {"rate": [100.0, 900.0, 400.0, 400.0, 2000.0]})
        nest.Connect(
            trains, cells[1000:], syn_spec={"weight": np.tile([90.0, 20.0, 20.0, -60.0, 5.0], (1000, 1))}
        )
        for _ in range(2):
            nest.Simulate(40.0)
            seen += [cells[:1000].V_m, cells[1000:].V_m]
            noise[1].std, trains[3].rate = 0.0, 1500.0
        return seen

    assert_same_law(*both(script))
