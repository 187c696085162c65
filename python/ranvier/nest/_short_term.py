"""NEST's models of short-term plasticity as equations.

The library's own are quicker, but their state cannot be read, and if their parameters differ their weights
cannot be set. So synapses with parameters `ByRow` follow these equations, and so do any whose state is read.
"""

from __future__ import annotations

from ranvier._fronts.library import library_synapses
from ranvier._tree import Tree
from ranvier.nest._synapses import Kind

_SUFFIX, _AT_START = "_as_equations", "_at_start"
_STATE = "x", "y", "u"

# As in NEST, the variables are those that the last spike has left. `facilitated` is what has stayed of `u`.
_EQUATIONS = """
    w : 1
    x : 1
    u : 1
    last_spike : ms
    interval = t - last_spike : ms
    facilitated = u*exp(-interval/tau_fac) if tau_fac > 0 else 0 : 1
"""
_RULES = {
    "tsodyks2_synapse": {
        "equations": _EQUATIONS,
        "on_pre": """
            x = 1 + (x - x*u - 1)*exp(-interval/tau_rec) if last_spike > 0 else x
            u = U + (1 - U)*facilitated if last_spike > 0 else u
            weight = w*max(x*u, 0)
            last_spike = t
        """,
        "requires": "0 <= U; U <= 1; tau_rec > 0; tau_fac >= 0",
    },
    # `deactivated` is the share of the active resources `y` that is recovering at the end of the interval.
    "tsodyks_synapse": {
        "equations": _EQUATIONS
        + """
            y : 1
            fading = interval/tau_psc : 1
            recovery = interval/tau_rec : 1
            deactivated = fading*exp(-min(fading, recovery))*exprel(-abs(fading - recovery)) : 1
        """,
        "on_pre": """
            x = 1 - y*exp(-fading) - ((1 - x - y)*exp(-recovery) + y*deactivated)
            u = facilitated + U*(1 - facilitated)
            weight = w*max(u*x, 0)
            y = y*exp(-fading) + u*x
            x -= u*x
            last_spike = t
        """,
        "requires": "0 <= U; U <= 1; tau_rec > 0; tau_fac >= 0; tau_psc > 0",
    },
}


def applies_to(kind: Kind) -> bool:
    """Tell whether these synapses have short-term plasticity."""
    return kind.base in _RULES


def keys_for(kind: Kind, latency_ms: float, bounds: tuple[float, float]) -> Tree:
    """Return those of a projection that follows the equations, and takes weights within these bounds."""
    params = {name + _AT_START * (name in _STATE): it for name, it in kind.native_keys()["params"].items()}
    params["least"], params["greatest"] = bounds
    return {"synapse_model": kind.base + _SUFFIX, "params": params, "latency": latency_ms}


def synapse_models(projections: list[Tree]) -> Tree:
    """Return those that a model with these projections has to define."""
    used, models = {it.get("synapse_model") for it in projections}, {}
    for base in (it for it in _RULES if it + _SUFFIX in used):
        defaults = library_synapses()[base]["params"] | {"least": 0, "greatest": 1}
        models[base + _SUFFIX] = _RULES[base] | {
            "params": {name + _AT_START * (name in _STATE): it for name, it in defaults.items()},
            "weights": {"min": "least", "max": "greatest"},
            "initial": "; ".join(f"{it} = {it}{_AT_START}" for it in _STATE if it in defaults),
        }
    return models
