"""Which sources, synapses and targets go together. `Connect` refuses all others, so none is ignored."""

from __future__ import annotations

import numpy as np

from ranvier.nest import _coupling
from ranvier.nest._arrays import Ints, groups
from ranvier.nest._catalog import Model, Role, learns
from ranvier.nest._errors import NESTErrors, refuse, unknown
from ranvier.nest._feeds import has_spike_weights
from ranvier.nest._network import Network
from ranvier.nest._nodes import Block

_SPIKING = Role.NEURON, Role.PARROT, Role.SPIKE_GENERATOR
_TARGETS_OF = {
    **dict.fromkeys(_SPIKING, (Role.NEURON, Role.PARROT, Role.SPIKE_RECORDER, Role.TRANSMITTER)),
    Role.CURRENT_GENERATOR: (Role.NEURON,),
    Role.METER: (Role.NEURON, Role.SPIKE_GENERATOR, Role.CURRENT_GENERATOR),
}


def check_models(network: Network, source: Model, synapse: Model, target: Model) -> None:
    """Refuse what no nodes of these models can have."""
    if target.role not in _TARGETS_OF.get(source.role, ()):
        is_reversed = source.role in _TARGETS_OF.get(target.role, ())
        advice = "; connect them the other way round" if is_reversed else ""
        raise NESTErrors.IllegalConnection(
            f"a {source.name} sends nothing that a {target.name} takes{advice}"
        )
    _coupling.check_models(source, synapse, target, is_meter=source.role == Role.METER)
    is_static, is_plastic = synapse.base == "static_synapse", learns(synapse.base)
    if not (is_static or source.role in _SPIKING) or (is_plastic and target.role > Role.PARROT):
        raise NESTErrors.IllegalConnection(
            f"a {synapse.name} cannot lead from a {source.name} to a {target.name}; use a static_synapse"
        )
    if source.base == "pulsepacket_generator" and not is_static:
        # NEST's synapse would take all spikes of a step as one.
        refuse(f"a {synapse.name} from a {source.name}", "put a parrot_neuron behind that")
    check_weight_recorder(synapse, synapse.defaults["weight_recorder"])
    if network.has_run and target.role <= Role.PARROT and not is_static:
        refuse(f"a new {synapse.name} after Simulate", "connect them before, or use a static_synapse")
    if network.has_run and target.role == Role.PARROT and source.role <= Role.PARROT:
        refuse("connecting a neuron to a parrot after Simulate", "connect them before")
    if network.has_run and target.role == Role.TRANSMITTER:
        refuse("connecting to a volume_transmitter after Simulate", "connect to it before")


def check_weight_recorder(synapse: Model, recorders: Ints) -> None:
    """Refuse one for synapses whose weights are not followed."""
    if len(recorders) and not learns(synapse.base):
        refuse(f"a weight_recorder for these {synapse.name}", "it takes synapses from neurons that learn")


def check_rows(network: Network, sources: Ints, targets: Ints, delays: Ints, kinds: Ints) -> None:
    """Refuse what these very devices cannot have. The rows are not yet in the table."""
    nodes, table = network.nodes, network.table
    from_, onto = nodes.roles(sources), nodes.roles(targets)
    facts = [(it.receptor != 0, learns(it.base)) for it in table.kinds]
    has_port, is_plastic = np.array(facts, bool).reshape(-1, 2)[kinds].T
    if (has_port & (from_ == Role.CURRENT_GENERATOR)).any():
        refuse("a current into a receptor_type", "leave that out, and it goes into the membrane")
    ports = np.array([it.receptor for it in table.kinds], int)[kinds]
    if (
        has_port & ((from_ == Role.METER) | (onto > Role.PARROT) | ((onto == Role.PARROT) & (ports != 1)))
    ).any():
        raise NESTErrors.UnknownReceptorType("these targets have no such receptor_type; leave it out")
    from_generator = from_ == Role.SPIKE_GENERATOR
    for block, indices, _ in nodes.parts(
        np.unique(sources[from_generator & (is_plastic | (onto == Role.TRANSMITTER))])
    ):
        if "spike_times" not in block.values or has_spike_weights(block, indices).any():
            refuse(f"synapses that learn from this {block.model.name}", "put a parrot_neuron behind it")
    for block, indices, _ in nodes.parts(np.unique(sources[from_generator & (onto == Role.SPIKE_RECORDER)])):
        check_recorded(network, block, indices)
    for at in np.flatnonzero((from_ == Role.METER) & (onto != Role.NEURON)).tolist():
        meters, model = nodes.block_of(sources[at]), nodes.block_of(targets[at]).model
        if model.base == "noise_generator":
            refuse("recording from a noise_generator", "record the V_m of a neuron that it drives")
        for name in set(meters.value("record_from", sources[at] - meters.first)) - set(
            known := model.fixed["recordables"]
        ):
            raise NESTErrors.IllegalConnection(unknown(f"recordable of {model.name}", name, known))
    modulating = np.flatnonzero(onto == Role.TRANSMITTER)
    for own in (modulating[it] for it in groups(targets[modulating])):
        rows = table.between(None, targets[own[:1]])
        columns = (table.source, sources), (table.delay, delays), (table.kind, kinds)
        check_transmitter(network, *(np.append(old[rows], new[own]) for old, new in columns))


def check_transmitter(network: Network, sources: Ints, delays: Ints, kinds: Ints) -> None:
    """Refuse connections onto one volume transmitter that no modulator of a model stands for."""
    chances = np.array([it.p_transmit for it in network.table.kinds])[kinds]
    sources, delays = sources[chances > 0], delays[chances > 0]
    if (chances % 1).any() or len(np.unique(delays)) > 1 or len(np.unique(sources)) < len(sources):
        refuse(
            "this input to a volume_transmitter",
            "connect each source once, with one delay and without failures, or put parrots between them",
        )


def check_recorded(network: Network, block: Block, indices: Ints) -> None:
    """Refuse generators before a spike recorder if their spikes lie off the grid."""
    for index in indices[block.column("precise_times", indices)] if "precise_times" in block.values else ():
        times = block.value("spike_times", index)
        if not np.allclose(network.stamps(times) * network.dt, times, rtol=1e-12):
            refuse("recording precise spike times", "put a parrot_neuron before the recorder")
