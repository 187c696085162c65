"""The `stdp_dopamine_synapse` as NEST's `volume_transmitter` makes it learn.

That takes its synapses to the end of each `deliver_interval` before the spikes of the last `min_delay` have
passed them. Such a late spike then takes its synapse back in time. So the target's spikes between it and that
end count twice, and the modulator's count as if they had come before it.
"""

from __future__ import annotations

from ranvier._tree import Tree
from ranvier.nest import _old_runs
from ranvier.nest._catalog import library_synapses
from ranvier.nest._network import NEVER, Network

NAME = "stdp_dopamine_synapse_in_intervals"

# `due` is the end of the interval, if the last spike was late. The next three have their values for then:
# `pre` without the late spikes, what those have added to `c`, and that had it grown as `n` decays.
_RULE = {
    "equations": """
        dw/dt = c*(n - b) : 1 (event-driven)
        dc/dt = -c/tau_c : 1 (event-driven)
        dn/dt = -n/tau_n : 1 (event-driven)
        dpre/dt = -pre/tau_plus : 1 (event-driven)
        dpost/dt = -post/tau_minus_post : 1 (event-driven)
        last_post : ms
        due : ms
        early_pre : 1
        decayed : 1
        grown : 1
        end = interval*ceil((t - dt/2)/interval) : ms
        late = 1 if end - t < min_delay - dt/2 else 0 : 1
        again = 1 if t < due + dt/2 else 0 : 1
        left = late*(end - t) : ms
    """,
    "on_pre": """
        early_pre = early_pre if again > 0 else pre*exp(-left/tau_plus)
        decayed = again*decayed - A_minus*(post if t > last_post else post - 1)*exp(-left/tau_c)
        grown = again*grown - A_minus*(post if t > last_post else post - 1)*exp(left/tau_n)
        c -= A_minus*(post if t > last_post else post - 1)
        pre += 1
        due = late*end
    """,
    "on_post": """
        decayed += A_plus*pre*exp(-left/tau_c)
        grown += A_plus*pre*exp(left/tau_n)
        c += A_plus*(pre + again*early_pre*exp(left/tau_plus))
        post += 1
        last_post = t
    """,
    "on_modulator": """
        w += again*(grown*exp(-left/tau_n) - decayed*exp(left/tau_c))*tau_c/(tau_c + tau_n)
        n += 1/tau_n
    """,
    "initial": "c = c_initial; n = n_initial; pre = Kplus",
    "weights": {"min": "Wmin", "max": "Wmax"},
    "requires": "tau_plus > 0; tau_c > 0; tau_n > 0; Kplus >= 0; interval > 0",
}


def synapse_models(projections: list[Tree]) -> Tree | None:
    """Return those that a model with these projections has to define."""
    if not any(it.get("synapse_model") == NAME for it in projections):
        return None
    params = library_synapses()["stdp_dopamine_synapse"]["params"] | {"interval": 1, "min_delay": 1}
    return {NAME: _RULE | {"params": params}}


def with_rule(network: Network, transmitter: int, keys: Tree) -> Tree:
    """Give it to a projection that has the library's. A run of numerics 7 keeps that."""
    if _old_runs.is_resumed:
        return keys
    block, steps = network.nodes.block_of(transmitter), network.delay_extremes[0]
    slices = int(block.value("deliver_interval", transmitter - block.first))
    times = {"interval": network.ms(min(slices * steps, NEVER)), "min_delay": network.ms(steps)}
    return keys | {"synapse_model": NAME, "params": keys["params"] | times}
