"""Learning rules for synapses whose weights lie beyond `Wmax`.

NEST lets a weight begin or be set above its bound, and clips it when the synapse is next potentiated.
Ranvier's rules keep a weight within its bounds at all times. So a projection with such a weight gets a
variant of its rule, whose bound is the parameter `limit`, and which clips at `Wmax` just when NEST does.
"""

from __future__ import annotations

from ranvier._fronts.library import library_synapses
from ranvier._tree import Tree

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

# The built-in rules pass over a target's spike that finds no trace of the source, at which NEST clips too.
_WRITTEN_OUT: dict[str, Tree] = {
    "stdp_synapse": {
        "equations": _EQUATIONS,
        "on_pre": "w = Wmax*(share - alpha*lambda*share**mu_minus*paired); gained = 0; pre += 1",
        "on_post": "gained = abs(Wmax)*min(share + lambda*(1 - min(share, 1))**mu_plus*pre, 1) - abs(w)"
        + _ON_POST,
        "initial": "pre = Kplus",
        "pairing_times": "tau_plus, tau_minus_post",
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
        "pairing_times": "tau_plus, tau_minus_post, tau_minus_triplet_post",
    },
}

# The other rules are equations already. Their variants replace these pieces of text, under these keys.
_NEAREST_NEIGHBOUR = [
    ("equations", "share = min(w/Wmax + gained, 1)", "share = w/Wmax + gained"),
    (
        "on_post",
        "gained += lambda*(1 - share)**mu_plus*pre",
        "gained = min(share + lambda*(1 - min(share, 1))**mu_plus*pre, 1) - w/Wmax",
    ),
]
_DOPAMINE = [("on_pre", "w += is_kept*gain", "w = clip(w + gain, Wmin, Wmax) if is_kept > 0 else w")]
_REPLACEMENTS = {
    "stdp_nn_symm_synapse": _NEAREST_NEIGHBOUR,
    "stdp_nn_pre_centered_synapse": _NEAREST_NEIGHBOUR,
    "stdp_nn_restr_synapse": _NEAREST_NEIGHBOUR,
    # The target counts its steps with potentiation. A spike clips the weight if there was one since the last.
    "clopath_synapse": [
        ("equations", "stretch_began : ms", "stretch_began : ms\nseen : 1"),
        (
            "post_update",
            "is_summed_post =",
            "potentiated_post += 1 if V_m_post > theta_plus_post and above_plus > 0 else 0\nis_summed_post =",
        ),
        (
            "on_pre",
            "w += gained + of_open_stretch",
            "w = min(w + gained + of_open_stretch, Wmax) if potentiated_post > seen else w\n"
            "seen = potentiated_post",
        ),
    ],
    "stdp_dopamine_synapse_in_intervals": _DOPAMINE,
    "stdp_dopamine_synapse_in_long_intervals": _DOPAMINE,
}


def has_variant(rule: str) -> bool:
    """Tell whether a rule takes another one's place for such weights, and not only a `weight_limit`."""
    return rule in _WRITTEN_OUT or rule in _REPLACEMENTS


def with_limit(projection: Tree, limit: float) -> Tree:
    """Return the entry of a projection whose weights can have this size."""
    rule, wiring = projection["synapse_model"].removesuffix(_SUFFIX), projection["rule"]
    # With a value for each synapse, a built-in rule follows equations that see every spike.
    is_by_synapse = isinstance(wiring, dict) and "columns" in wiring.get("list", ())
    if not has_variant(rule) or (rule in _WRITTEN_OUT and is_by_synapse):
        return projection | {"weight_limit": limit}
    return projection | {"synapse_model": rule + _SUFFIX, "params": projection["params"] | {"limit": limit}}


def synapse_models(projections: list[Tree], others: Tree) -> Tree:
    """Return the variants that these projections name. `others` has the rules that the library lacks."""
    names = {it.get("synapse_model", "") for it in projections}
    rules = sorted(it.removesuffix(_SUFFIX) for it in names if it.endswith(_SUFFIX))
    return {it + _SUFFIX: _variant(it, others) for it in rules if has_variant(it)}


def _variant(rule: str, others: Tree) -> Tree:
    if rule in _WRITTEN_OUT:
        variant: Tree = _WRITTEN_OUT[rule] | {"lazy": True, "params": library_synapses()[rule]["params"]}
    else:
        variant = dict(others.get(rule) or library_synapses()[rule]["definition"])
    for key, old, new in _REPLACEMENTS.get(rule, ()):
        assert old in variant[key], rule
        variant[key] = variant[key].replace(old, new, 1)
    bounds = {"min": f"min({_SIGN}*limit, 0)", "max": f"max({_SIGN}*limit, 0)"}
    if "Wmin" in variant["params"]:
        bounds = {"min": "Wmin", "max": "limit"}
    return variant | {"weights": bounds, "params": variant["params"] | {"limit": 1}}
