"""Two networks with every kind of state that a fault could lose: `python3 -m tools.faults.models sheet`.

Both have STDP, short-term plasticity, neurons made of equations, recorded traces and a hot spot that moves.
"""

import argparse
import json
from typing import Any

Json = dict[str, Any]

# What both record beside spikes, as `--trace` takes it.
TRACES = ["samples V_m", "samples w", "weights --traces", "weights --histogram"]
HOT_FOR_MS, HOT_SPELLS = 2500, 400
ADAPTING = {
    "equations": """
dV_m/dt = (E_L - V_m)/(10*ms) + (I_syn + I_stim - w)/(250*pF) : mV (unless refractory)
dI_syn/dt = -I_syn/(2*ms) : pA
dw/dt = -w/(100*ms) : pA
""",
    "params": {"E_L": -70},
    "receptors": {"input": "I_syn += weight"},
    "threshold": "V_m >= -55*mV",
    "reset": "V_m = E_L; w += 10*pA",
    "refractory": "2*ms",
    "method": "euler",
}
# Each begins with a weight of 10 pA, or of -50 pA if it inhibits.
LEARNING = [
    {"synapse_model": "stdp_synapse", "params": {"Wmax": 20}},
    {"synapse_model": "stdp_pl_synapse_hom", "params": {"lambda": 0.01, "alpha": 0.3}},
    {"synapse_model": "stdp_triplet_synapse", "params": {"Wmax": 20}},
]
INHIBITORY_LEARNING = {"synapse_model": "vogels_sprekeler_synapse", "params": {"Wmax": -200, "eta": 0.02}}
SHORT_TERM = [
    {"synapse_model": "tsodyks_synapse", "params": {"U": 0.5, "tau_rec": 100}},
    {"synapse_model": "tsodyks2_synapse", "params": {"tau_rec": {"uniform": {"min": 50, "max": 200}}}},
    {"synapse_model": "bernoulli_synapse", "params": {"p_transmit": 0.5}},
]
RECORDED_WEIGHTS = {
    "weights": {"targets": {"step": 97}, "sources": {"step": 11}, "interval": 100},
    "histogram": {"targets": {"step": 13}, "interval": 100, "bins": 20},
}


def areas(count: int = 8, size: int = 3000, inputs: int = 1000) -> Json:
    """A ring of areas. Each has so many neurons, and these have so many static inputs from within it."""
    populations, projections = [], []
    for area in range(count):
        e, i, after = f"A{area}/E", f"A{area}/I", f"A{(area + 1) % count}/E"
        populations += _cells(e, i, size, currents=[_hot_spells(area, count)])
        few, weight = {"fixed_indegree": 30}, 4000 / inputs
        projections += [
            _projection(e, [e, i], {"fixed_indegree": inputs * 4 // 5}, weight / 2),
            _projection(i, [e, i], {"fixed_indegree": inputs // 5}, -3 * weight),
            _projection(e, after, few, 10) | LEARNING[area % 3],
            _projection(i, e, {"fixed_outdegree": 40}, -50) | INHIBITORY_LEARNING,
            _projection(after, i, few, 10) | SHORT_TERM[area % 3],
        ]
    # This solver has a state of its own. It is slow, so only one population uses it.
    populations[-2]["model"] = "in_substeps"
    projections[2]["record"] = RECORDED_WEIGHTS
    return _model("areas", populations, projections)


def sheet(size: int = 24_000) -> Json:
    """A torus whose synapses and delays depend on distance."""
    corners = [[x, y] for x in (-0.5, 0.5) for y in (-0.5, 0.5)]
    currents = [
        _hot_spells(place, len(corners)) | {"neurons": {"circular": {"radius": 0.4, "anchor": corner}}}
        for place, corner in enumerate(corners)
    ]
    populations = _cells("E", "I", size, currents=currents, positions={"extent": [2, 2], "wrap": True})
    near = {"mask": {"circular": {"radius": 0.3}}, "delay": "0.5 + distance / 0.2"}
    bell, few = {"pairwise_bernoulli": "0.5 * gaussian(distance, 0, 0.15)"}, {"fixed_indegree": 30}
    projections = [
        _projection("E", ["E", "I"], bell, 5) | near,
        _projection("I", ["E", "I"], bell, -30) | near,
        _projection("E", "E", few, 10) | near | LEARNING[0] | {"record": RECORDED_WEIGHTS},
        _projection("I", "E", {"fixed_indegree": 10}, -50) | near | INHIBITORY_LEARNING,
        *(_projection("E", "I", few, 10) | near | synapse for synapse in SHORT_TERM[:2]),
    ]
    return _model("sheet", populations, projections)


def _cells(excitatory: str, inhibitory: str, size: int, **shared: object) -> list[Json]:
    shared |= {
        "initial": {"V_m": {"uniform": {"min": -70, "max": -55}}},
        "poisson": [{"rate": 5500, "weight": 30}],
    }
    # Spread over the population, so that every rank has samples to save.
    traced = {"neurons": {"step": size // 5}, "interval": 5}
    record = {"V_m": traced, "w": traced}
    return [
        {"name": excitatory, "size": size * 4 // 5, "model": "adapting", "record": record, **shared},
        {"name": inhibitory, "size": size // 5, "model": "iaf_psc_exp", **shared},
    ]


def _hot_spells(place: int, places: int) -> Json:
    spells = range(HOT_SPELLS)
    values = [200 if spell % places == place else 0 for spell in spells]
    return {"amplitude": {"times": [spell * HOT_FOR_MS for spell in spells], "values": values}}


def _projection(source: str, target: object, rule: Json, weight: float) -> Json:
    delay = {"uniform": {"min": 0.5, "max": 4}}
    return {"source": source, "target": target, "rule": rule, "weight": weight, "delay": delay}


def _model(name: str, populations: list[Json], projections: list[Json]) -> Json:
    neuron_models = {"adapting": ADAPTING, "in_substeps": ADAPTING | {"method": "rkf45", "tolerance": 1e-6}}
    return {
        "name": name,
        "neuron_models": neuron_models,
        "populations": populations,
        "projections": projections,
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("network", choices=["areas", "sheet"])
    network = parser.parse_args().network
    print(json.dumps(areas() if network == "areas" else sheet()))
