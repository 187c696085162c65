"""The keys of a projection by which `ranvier.nest` gets NEST's behaviour."""

from typing import Any

import pytest

import ranvier as rv


def weight_after(ms: float, rule: Any = None, **keys: Any) -> float:
    def source(name: str, *times: float) -> Any:
        return {"name": name, "size": 1, "model": "spike_source", "params": {"times": [list(times)]}}

    populations = [source("S", 1.5), source("M", 0.8), {"name": "E", "size": 1, "model": "iaf_psc_exp"}]
    synapse = {"source": "S", "target": "E", "rule": "one_to_one", "delay": 1, **keys}
    tree = {"populations": populations, "projections": [synapse], "synapse_models": rule or {}}
    return float(rv.run(rv.Model.from_dict(tree), ms, threads=1, progress=False).weights().weight[0])


def test_a_late_spike_follows_the_end_of_its_interval() -> None:
    """Each event adds a digit: 1 for an interval's end, 2 for the source and 3 for the modulator."""
    rule = {
        "equations": "w : 1",
        "on_pre": "w = 10*w + (2 if abs(t - 1.5*ms) < dt/2 else 1)",
        "on_modulator": "w = 10*w + 3",
        "weights": {"min": 0, "max": 10**6},
    }
    keys = {"synapse_model": "own", "modulator": "M", "latency": 1, "deliver_interval": 1, "weight": 0}
    assert [weight_after(it, {"own": rule}, **keys) for it in (1.9, 2, 3)] == [1, 131, 131221]


def test_a_weight_limit_leaves_room_beyond_wmax() -> None:
    assert weight_after(3, synapse_model="stdp_synapse", weight=120, weight_limit=120) == pytest.approx(120)
    with pytest.raises(rv.ModelError, match="Wmax"):
        weight_after(3, synapse_model="stdp_synapse", weight=120)
