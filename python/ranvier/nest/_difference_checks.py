"""Finding out whether a call of the script meets a `Difference`, before the call changes anything."""

from __future__ import annotations

from collections.abc import Collection
from fnmatch import fnmatchcase
from functools import cache
from typing import Any

import numpy as np

from ranvier._fronts.library import library_synapses
from ranvier.nest import _coupling, _dopamine, _signals
from ranvier.nest._arrays import Ints
from ranvier.nest._catalog import Model, Role
from ranvier.nest._differences import Difference
from ranvier.nest._geometry import Layer
from ranvier.nest._kernel import kernel
from ranvier.nest._nodes import Block, Part
from ranvier.nest._pairs import ConnSpec, End
from ranvier.nest._synapses import Kind, ends_of

# By patterns of models, the properties that NEST reads in each step. It works the others into constants at
# `Prepare`. A neuron's variables always act at once.
_READ_IN_EACH_STEP = {
    "*": "label I_e E_* V_reset V_th V_min tau_minus*",
    "aeif_* gif_cond_* hh_* iaf_bw_2001 iaf_cond_*": "C_m g_* a b tau_w",
    "aeif_cond_exp aeif_psc_exp *_traub iaf_cond_exp* gif_cond_*": "tau_syn*",
    "*_clopath": "A_LT? Delta_T I_sp V_clamp V_th_* tau_V_th tau_u_bar_* tau_z theta_*",
    "gif_*": "Delta_V V_T_star lambda_0",
    "*_traub": "V_T",
    "*_rate_ipn": "mu sigma g theta alpha beta rectify_*",
    "*_sfa_rr": "q_* tau_rr tau_sfa",
    "iaf_bw_2001": "conc_Mg2 tau_AMPA tau_GABA",
    "izhikevich ignore_and_fire": "*",
    "spike_generator spike_train_injector": "spike_* *_times shift_now_spikes",
    "step_current_generator inhomogeneous_poisson_generator": "*_times *_values",
    "dc_generator": "amplitude",
    "ac_generator": "offset",
    "noise_generator": "mean std",
    "sinusoidal_poisson_generator": "rate",
    "sinusoidal_gamma_generator": "rate amplitude frequency order",
    "ppd_sup_generator": "relative_amplitude",
    "mip_generator": "p_copy",
}
# The other rules that read the list of spikes which NEST keeps with their target.
_PAIRING = {"stdp_synapse", "stdp_pl_synapse_hom", "stdp_triplet_synapse", "vogels_sprekeler_synapse"}
_PAIRING |= {"stdp_nn_symm_synapse", "stdp_nn_restr_synapse", "stdp_nn_pre_centered_synapse"}
# A `lazy` synapse takes its target's spikes early only once its source has been silent for so many ms.
_LAZY_SILENCE_MS = 2000
# NEST's solver takes short substeps at a spike. After more steps than these, they are whole steps again.
_LONGEST_SHORT_CLAMP = 4


def check_create() -> None:
    """Check a call of `Create`."""
    if kernel.is_prepared:
        Difference.PREPARED.report(what="new nodes")
    _check_values_on_their_way("create all nodes before the first Simulate")


def check_connect(ends: list[tuple[Model, Model]]) -> None:
    """Check a call of `Connect` that joins these pairs of models."""
    if kernel.is_prepared and any(target.role != Role.SPIKE_RECORDER for _, target in ends):
        Difference.PREPARED.report(what="new connections")
    _check_values_on_their_way("connect all nodes before the first Simulate")
    if kernel.runner and any(not (source.is_device or target.is_device) for source, target in ends):
        with kernel.running() as runner:
            has_spikes_on_their_way = runner.may_have_undelivered_spikes()
        if has_spikes_on_their_way:
            Difference.LATE_CONNECT.report()


def check_listing(targets: Ints) -> None:
    """Check a call of `GetConnections` that has found connections to these nodes."""
    if (
        kernel.settings["local_num_threads"] > 1
        and (kernel.network.nodes.roles(targets) == Role.TRANSMITTER).any()
    ):
        Difference.TRANSMITTER_COPIES.report()


def check_spatial_rule(spec: ConnSpec, pre: End, post: End) -> None:
    """Check the ends of a spatial `Connect`, in the order in which NEST looks up their positions."""
    assert pre.layer
    assert post.layer
    if spec.rule == "pairwise_bernoulli" and spec.mask is not None and not spec.use_on_source:
        kernel.network.cached_layers.pop(len(pre.layer.extent), None)
        return
    if spec.rule == "fixed_outdegree":
        check_look_up(post.layer, post.ids)
    check_look_up(pre.layer, pre.ids)


def check_look_up(layer: Layer, ids: Ints) -> None:
    """NEST caches the last positions that it has looked up by their layer, whatever part of it they were."""
    cache, dimensions = kernel.network.cached_layers, len(layer.extent)
    if dimensions not in cache or cache[dimensions][0] is not layer:
        cache[dimensions] = layer, ids
    elif not np.array_equal(cache[dimensions][1], ids):
        Difference.PART_OF_A_LAYER.report()


def check_nodes(part: Part, copies: Block, names: Collection[str]) -> None:
    """Check a `set` that gives these nodes the values which their copies have under these names."""
    block, indices, _ = part
    model = block.model
    if kernel.is_prepared and model.role < Role.SPIKE_RECORDER and not model.is_installed:
        # Without its exponential term, an `aeif` neuron of NEST fires at the `V_th` of the last `Prepare`.
        has_hard_threshold = "Delta_T" in block.values and not block.column("Delta_T", indices).all()
        for name in (it for it in names if it not in model.variables):
            is_used = _is_read_in_each_step(model.base, name) and not (name == "V_th" and has_hard_threshold)
            if not is_used and block.differs(name, indices, copies).any():
                Difference.PREPARED.report(what=f"the new {name} of a {model.name}")
    if model.base == "pulsepacket_generator":
        for at, index in enumerate(indices.tolist()):
            _check_pause(block, index, copies.status(at), names)


def check_synapses(kind: Kind, name: str) -> None:
    """Check a new value of this property for synapses that have been simulated."""
    network = kernel.network
    if name not in ("weight", "A_plus") or not (interval := _dopamine.interval_steps(network, kind)):
        return
    # A new weight only differs in the last `min_delay` of an interval.
    if network.step % interval and (name == "A_plus" or network.slice_end % interval == 0):
        Difference.DOPAMINE_CHANGE.report(name=name, period=network.ms(interval))


def may_have_learnt_early(kind: Kind, name: str) -> bool:
    """Tell whether `check_nearest_neighbours` applies to a new value of this property."""
    is_late = kernel.network.slice_end * kernel.network.dt >= _LAZY_SILENCE_MS
    is_nearest_neighbour = kind.base.startswith("stdp_nn_") and kind.base in library_synapses()
    return is_late and is_nearest_neighbour and name in ("weight", "lambda", "mu_plus")


def check_nearest_neighbours(projection: int, pairs: Ints, name: str) -> None:
    """Check a new value for those synapses of a projection that have these `pair_keys`."""
    with kernel.running() as runner:
        early = runner.weights.pairs_that_learnt_early(projection)
    if len(found := pairs[np.isin(pairs, early)]):
        Difference.NEAREST_NEIGHBOUR.report(source=ends_of(found)[0][0], name=name)


def check_run(ms: float, *, prepares: bool) -> None:
    """Check a call of `Run`, or if it `prepares` one of `Simulate`."""
    network = kernel.network
    if (steps := network.steps("a simulation time", ms)) <= 0:
        return
    if network.unfinished_loops:
        Difference.ORDER.report()
        network.unfinished_loops.clear()
    if not network.has_run:
        _check_clopath()
    if network.step % (length := network.delay_extremes[0]):
        _check_values_on_their_way(
            f"end the Simulate before this one at a multiple of {network.ms(length):g} ms"
        )
    for block in network.nodes.blocks:
        if block.model.role == Role.TRANSMITTER:
            _check_intervals(block, network.step + steps)
        elif block.model.base == "aeif_psc_delta_clopath":
            clamp, slope = (block.column(it, np.arange(block.size)) for it in ("t_clamp", "Delta_T"))
            if ((clamp <= network.ms(_LONGEST_SHORT_CLAMP)) & (slope > 0)).any():
                Difference.SHORT_CLAMP.report(steps=_LONGEST_SHORT_CLAMP)
        elif block.model.base == "iaf_bw_2001":
            for node in _spike_recorders_of(block).tolist():
                device = kernel.recorders[node].device
                if not (device["time_in_steps"] and device["record_to"] == "memory"):
                    Difference.NMDA_OFFSETS.report()
        elif block.model.base == "pulsepacket_generator" and (
            prepares or network.prepared_at == network.step
        ):
            _check_packets_drawn_now(block)


def has_nmda_offsets(recorder: int) -> bool:
    """Tell whether NEST would give jumps of an NMDA variable as the `offsets` of this recorder's events."""
    blocks = (it for it in kernel.network.nodes.blocks if it.model.base == "iaf_bw_2001")
    return any(recorder in _spike_recorders_of(it) for it in blocks)


@cache
def _is_read_in_each_step(model: str, name: str) -> bool:
    def fits(word: str, patterns: str) -> bool:
        return any(fnmatchcase(word, it) for it in patterns.split())

    return any(fits(model, models) and fits(name, names) for models, names in _READ_IN_EACH_STEP.items())


def _spike_recorders_of(block: Block) -> Ints:
    network, table = kernel.network, kernel.network.table
    recorders = [it for it in network.nodes.blocks if it.model.role == Role.SPIKE_RECORDER]
    ids = np.concatenate([np.empty(0, np.int64), *(it.first + np.arange(it.size) for it in recorders)])
    return np.unique(table.target[table.between(block.first + np.arange(block.size), ids)])


def _check_values_on_their_way(fix: str) -> None:
    """Check a call at which NEST empties the buffers of gap junctions and rate connections."""
    network = kernel.network
    kinds = *network.table.kinds, *(it.kind for it in network.rules)
    if network.step and any(it.base in _coupling.SYNAPSES for it in kinds):
        Difference.LOST_VALUES.report(fix=fix)


def _check_clopath() -> None:
    """NEST keeps a neuron's depression for `max_delay` and a step, and reads it up to `min_delay` late."""
    network, table = kernel.network, kernel.network.table
    is_clopath = np.array([it.base == "clopath_synapse" for it in table.kinds], bool)
    delays = [it.longest for it in network.rules if it.rows is None and it.kind.base == "clopath_synapse"]
    delays += [table.delay[is_clopath[table.kind]].max(initial=0)] if is_clopath.any() else []
    least, most = network.delay_extremes
    if (needed := int(max(delays, default=0)) + least - 1) > most:
        Difference.CLOPATH.report(least=network.ms(least), most=network.ms(needed + 1))


def _check_intervals(transmitters: Block, until: int) -> None:
    network = kernel.network
    length = network.delay_extremes[0]
    ends = transmitters.column("deliver_interval", np.arange(transmitters.size)) * length
    if not (passed := ends[(network.step < ends) & (ends <= until)].tolist()):
        return
    kinds = {it.model: it for it in (*network.table.kinds, *(rule.kind for rule in network.rules))}
    intervals = {name: _dopamine.interval_steps(network, it) for name, it in kinds.items()}
    modulated = [name for name, steps in intervals.items() if steps in passed]
    if any(intervals[name] != length for name in modulated):
        Difference.DELIVER_INTERVAL.report()
    others = [name for name, it in kinds.items() if it.base in _PAIRING]
    if modulated and others and len(both := np.intersect1d(_targets_of(modulated), _targets_of(others))):
        Difference.BESIDE_DOPAMINE.report(node=both[0])


def _targets_of(models: list[str]) -> Ints:
    """Return the nodes on which synapses of these models can end."""
    network, table = kernel.network, kernel.network.table
    is_chosen = np.array([it.model in models for it in table.kinds], bool)
    rules = (it for it in network.rules if it.rows is None and it.kind.model in models)
    drawn = [part.block.first + part.indices for rule in rules for part in rule.targets]
    return np.concatenate([table.target[is_chosen[table.kind]], *drawn])


def _check_pause(block: Block, index: int, changed: dict[str, Any], names: Collection[str]) -> None:
    """Check that a pulsepacket_generator is not switched on again with spikes that it drew before a pause."""
    network, node, generator = kernel.network, block.first + index, block.status(index)
    old, new = (_signals.stamps(network, block.model, it) for it in (generator, changed))
    set_at, last_on = network.packet_histories.get(node, (0, 0))
    if (step := min(network.step, old.stop - 1)) in old and step > set_at:
        last_on = step
    coming = range(max(new.start, network.step + 1), new.stop)
    if {"pulse_times", "activity", "sdev"}.intersection(names):
        # NEST forgets the spikes that it has drawn ahead whenever the pulses are set.
        last_on = 0
    elif old != new and last_on and coming and coming.start > last_on + 1:
        # NEST draws a packet without any spread 1 ms ahead.
        fix = "set the pulse_times again in the same call"
        _check_pulses(generator, last_on, last_on, fix, sharp_lead_ms=1.0)
    network.packet_histories[node] = network.step, last_on


def _check_packets_drawn_now(generators: Block) -> None:
    """After `Prepare`, NEST draws near packets anew, and from the beginning of the present slice on."""
    network = kernel.network
    length = network.delay_extremes[0]
    for _, generator in generators.alike(np.arange(generators.size)) if network.step % length else ():
        if network.step + 1 in _signals.stamps(network, generators.model, generator):
            fix = f"end the Simulate before this one at a multiple of {network.ms(length):g} ms, or use Run"
            _check_pulses(generator, network.step // length * length, network.step, fix)


def _check_pulses(
    generator: dict[str, Any], first: int, last: int, fix: str, sharp_lead_ms: float = 0
) -> None:
    """Report any pulse whose packet NEST takes to reach from one of these steps to the other."""
    network, times = kernel.network, generator["pulse_times"]
    reach = 10 * generator["sdev"]
    is_near = (network.ms(first) - reach <= times) & (times < network.ms(last) + (reach or sharp_lead_ms))
    if generator["activity"] and is_near.any():
        Difference.PULSE_PACKET.report(time=times[is_near][0], fix=fix)
