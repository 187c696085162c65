"""Synapses whose weights begin beyond `Wmax`.

NEST clips those at any spike of the target. The library's rules pass over a spike that finds no trace of the
source, since it changes no other weight. So two of them are written out here, to see every spike.
"""

from __future__ import annotations

from ranvier._tree import Tree
from ranvier.nest._catalog import library_synapses
from ranvier.nest._synapses import Kind

_SUFFIX = "_beyond_wmax"

# `w` shows what its `size` has `gained` only when the source fires. The `latest` of one step are no pair.
_EQUATIONS = """
    w : 1
    gained : 1
    dpre/dt = -pre/tau_plus : 1 (event-driven)
    dpost/dt = -post/tau_minus_post : 1 (event-driven)
    last_post : ms
    latest : 1
    size = abs(w) + gained : 1
    share = size/abs(Wmax) : 1
    paired = post if t > last_post else post - latest : 1
"""
_ON_POST = "\npost += 1; latest = 1 if t > last_post else latest + 1; last_post = t"
_SIGN = "(1 if Wmax > 0 else -1)"

_RULES = {
    "stdp_synapse": {
        "equations": _EQUATIONS,
        "on_pre": "w = Wmax*(share - alpha*lambda*share**mu_minus*paired); gained = 0; pre += 1",
        "on_post": "gained = abs(Wmax)*min(share + lambda*(1 - min(share, 1))**mu_plus*pre, 1) - abs(w)"
        + _ON_POST,
        "initial": "pre = Kplus",
    },
    "stdp_triplet_synapse": {
        "equations": _EQUATIONS
        + """
    dslow_pre/dt = -slow_pre/tau_plus_triplet : 1 (event-driven)
    dslow/dt = -slow/tau_minus_triplet_post : 1 (event-driven)
""",
        "on_pre": f"w = {_SIGN}*(size - paired*(Aminus + Aminus_triplet*slow_pre))\n"
        "gained = 0; pre += 1; slow_pre += 1",
        "on_post": "gained = min(size + pre*(Aplus + Aplus_triplet*slow), abs(Wmax)) - abs(w); slow += 1"
        + _ON_POST,
        "initial": "pre = Kplus; slow_pre = Kplus_triplet",
    },
}


def is_written_out(kind: Kind) -> bool:
    """Tell whether such weights take another rule, which a running projection cannot be given."""
    return kind.base in _RULES


def keys_for(kind: Kind, limit: float) -> Tree:
    """Return those of a projection whose weights can have this size."""
    if not is_written_out(kind):
        return {"weight_limit": limit}
    return {"synapse_model": kind.base + _SUFFIX, "params": kind.native_keys()["params"] | {"limit": limit}}


def synapse_models(projections: list[Tree]) -> Tree:
    """Return those that a model with these projections has to define."""
    used = {it.get("synapse_model") for it in projections}
    common = {"lazy": True, "weights": {"min": f"min({_SIGN}*limit, 0)", "max": f"max({_SIGN}*limit, 0)"}}
    return {
        name + _SUFFIX: rule | common | {"params": library_synapses()[name]["params"] | {"limit": 1}}
        for name, rule in _RULES.items()
        if name + _SUFFIX in used
    }
