"""The `stdp_dopamine_synapse` as NEST's `volume_transmitter` makes it learn.

That takes its synapses to the end of each `deliver_interval` before the spikes of the last `min_delay` have
passed them. Such a late spike then takes its synapse back in time. So the target's spikes between it and that
end count twice, and the modulator's count as if they had come before it.
"""

from __future__ import annotations

from ranvier._fronts.library import library_synapses
from ranvier._tree import Tree
from ranvier.nest._network import LAST_STEP, Network
from ranvier.nest._synapses import Kind

NAME = "stdp_dopamine_synapse_in_intervals"

LONG = "stdp_dopamine_synapse_in_long_intervals"
"""The rule for an interval of more than one `min_delay`, within which a script may set weights."""

CARRIED = "carried"
"""The variable with the weight that the last spike has carried."""

BEFORE_END = "before_end"
"""The one with the weight as it was until the last interval ended."""

# `on_pre` is run for the end of an interval, for a spike, and once more before a late spike. Between that
# call and the spike's own, `on_post` gets the target's spikes up to the `last_end` again. Those of the very
# step are counted as the `latest`, since they are no pair. The others leave the `post` trace if `probing` is
# 1. It is 2 if they have done so for an earlier spike.
_RULE: Tree = {
    "equations": """
        w : 1
        dgain/dt = c*(n - b) : 1 (event-driven)
        dc/dt = -c/tau_c : 1 (event-driven)
        dn/dt = -n/tau_n : 1 (event-driven)
        dpre/dt = -pre/tau_plus : 1 (event-driven)
        dpost/dt = -post/tau_minus_post : 1 (event-driven)
        last_end : ms
        last_pre : ms
        last_post : ms
        latest : 1
        probing : 1
        carried : 1
        before_end : 1
        is_late = 1 if t < last_end + dt/2 else 0 : 1
        is_end = 1 if t > last_end + interval - dt/2 else 0 : 1
        is_spike = 1 - is_end if probing < 1 else 0 : 1
        is_kept = 1 if probing < 1 else 0 : 1
        is_counted = 1 if t < last_pre + dt/2 else is_kept : 1
    """,
    "on_pre": """
        before_end = w if is_end > 0 else before_end
        w += is_kept*gain
        gain = 0
        probing = is_late*(1 if last_pre < last_end - min_delay + dt/2 else 2) if t > last_pre + dt/2 else 0
        latest = is_kept*latest if abs(t - last_post) < dt/2 else 0
        c -= is_spike*A_minus*(post - latest)
        pre += is_spike
        carried = w if is_spike > 0 else carried
        last_pre = last_pre if is_end > 0 else t
        last_end = t if is_end > 0 else last_end
    """,
    "on_post": """
        gain = clip(w + gain, Wmin, Wmax) - w
        c += is_kept*A_plus*pre
        post += is_kept - (1 - is_counted)*(2 - probing)
        latest = (latest if abs(t - last_post) < dt/2 else 0) + 1 if is_counted > 0 else latest
        last_post = t if is_counted > 0 else last_post
    """,
    "on_modulator": "gain = clip(w + gain, Wmin, Wmax) - w; n += 1/tau_n",
    "initial": "c = c_initial; n = n_initial; pre = Kplus",
    "weights": {"min": "Wmin", "max": "Wmax"},
    "requires": "tau_plus > 0; tau_c > 0; tau_n > 0; Kplus >= 0; interval > 0",
}

# NEST takes a new weight through all events since the source's last spike, and clips it at each. That
# comes to clipping it to `least` and `most`, and adding all that it would gain without bounds. Of that, the
# weight `w_before` has kept the `gain` and has lost the `excess`.
_CLIP = "gain = clip(w + gain, Wmin, Wmax) - w"
_CLIP_ANY_WEIGHT = """
        excess += gain
        least = clip(least, Wmin - excess, Wmax - excess)
        most = clip(most, Wmin - excess, Wmax - excess)
        gain = clip(w_before + gain, Wmin, Wmax) - w_before
        excess -= gain"""
_BEGIN_ANEW = "w_before = w; excess = 0; least = -1e300; most = 1e300"
_LONG_RULE = _RULE | {
    "equations": f"{_RULE['equations']}\nw_before : 1\nexcess : 1\nleast : 1\nmost : 1",
    "on_pre": f"""
        gain = gain if w == w_before else clip(w, least, most) + excess + gain - w
        {_RULE["on_pre"]}
        {_BEGIN_ANEW}
    """,
    **{it: _RULE[it].replace(_CLIP, _CLIP_ANY_WEIGHT) for it in ("on_post", "on_modulator")},
    "initial": f"{_RULE['initial']}; {_BEGIN_ANEW}",
}


def synapse_models() -> Tree:
    """Return the entries of both rules for a model file."""
    params = library_synapses()["stdp_dopamine_synapse"]["params"] | {"interval": 1, "min_delay": 1}
    return {NAME: _RULE | {"params": params}, LONG: _LONG_RULE | {"params": params}}


def with_rule(network: Network, kind: Kind, keys: Tree) -> Tree:
    """Give it to a projection that has the library's."""
    if not (steps := interval_steps(network, kind)):
        return keys
    times = {"interval": network.ms(steps), "min_delay": keys["latency"]}
    return keys | {
        "synapse_model": NAME if steps == network.delay_extremes[0] else LONG,
        "params": keys["params"] | times,
        "deliver_interval": times["interval"],
    }


def passed_on(network: Network, kind: Kind) -> str:
    """Name the variable in which synapses that learn have the weight of their last spike."""
    return CARRIED if interval_steps(network, kind) else "w"


def interval_steps(network: Network, kind: Kind) -> int | None:
    """Return the length of an interval, if these synapses have this rule."""
    transmitters = network.catalog[kind.model].defaults.get("volume_transmitter", ())
    if kind.base != "stdp_dopamine_synapse" or not len(transmitters):
        return None
    block = network.nodes.block_of(node := int(transmitters[0]))
    return min(
        int(block.value("deliver_interval", node - block.first)) * network.delay_extremes[0], LAST_STEP
    )
