"""Simulating a network, and keeping the ranks up to date with what the script changes."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable, Hashable
from functools import partial

import numpy as np

from ranvier._fronts.spelling import by_neuron
from ranvier._tree import Tree
from ranvier.nest import _installed, _signals
from ranvier.nest._arrays import Ints
from ranvier.nest._bursts import Bursts
from ranvier.nest._catalog import Role, learns
from ranvier.nest._limits import OF_TRACES, Limits
from ranvier.nest._network import NEVER, Network
from ranvier.nest._nodes import Block
from ranvier.nest._noise import NoiseChannel
from ranvier.nest._placement import Population, is_structural, native_values
from ranvier.nest._ranks import Ranks
from ranvier.nest._recorders import Recorders
from ranvier.nest._stimuli import Channel
from ranvier.nest._translation import Translation
from ranvier.nest._weights import Weights

# Generators make the spikes of at most so many steps at a time.
_STEPS_FED_AT_ONCE = 100_000
# The spikes of a long stretch are read in pieces of so many steps times neurons.
_READ_AT_ONCE = 10**9


class Runner:
    """Takes one network from time 0 on."""

    def __init__(self, network: Network, recorders: Recorders, ranks: Ranks) -> None:
        self._network, self._recorders, self.ranks = network, recorders, ranks
        self._translation = translation = Translation(network)
        self.placement, self.projections = translation.placement, translation.projections
        # By step, the changes that have to wait until what was sent before them has arrived.
        self._waiting: dict[int, list[Callable[[], None]]] = defaultdict(list)
        # The lengths of the populations' lists of stimuli.
        self._lengths: dict[tuple[str, str], int] = {}
        self._alarms: dict[Channel, int] = {}
        # The variables of blocks that have been read at this step.
        self._fresh: set[tuple[Block, str]] = set()
        self.weights = Weights(network, translation, ranks, recorders.weight_taps, self._later)
        self.limits = Limits(network, translation)
        self._bursts = Bursts(
            network, self.placement, ranks, recorders.weight_taps, self.weights.between, self._waiting
        )
        # Where the last run has begun, and how many more spikes the ranks have fired in it than NEST counts.
        self._begun_at = self._uncounted = 0
        # The step of the last call of `may_have_undelivered_spikes`, and its answer.
        self._undelivered = 0, False

    def simulate(self, until: int) -> None:
        """Go on through this step."""
        network = self._network
        self._catch_up()
        self._begun_at, self._uncounted = network.step, 0
        fed = network.step if self._translation.feeds else until
        while network.step < until:
            if fed == network.step:
                self._feed(fed := min(until, fed + _STEPS_FED_AT_ONCE))
                self._make_due_changes()
            stop = min([fed, *self._waiting, *self._alarms.values()])
            self._advance(stop)
            network.step, self._fresh = stop, set()
            self.weights.look_back(stop)
            self._make_due_changes()

    def _make_due_changes(self) -> None:
        now = self._network.step
        for change in self._waiting.pop(now, []):
            change()
        for channel in [it for it, step in self._alarms.items() if step == now]:
            self._change_channel(channel)
        changed, self.weights.changed = self.weights.changed, set()
        if any(learns(it.kind.base) for it in changed):
            self._bursts.read_again()
        if not all(learns(it.kind.base) for it in changed):
            self._recorders.sample_currents_again(self.placement, self.ranks.values)

    def _catch_up(self) -> None:
        """Tell the ranks all that the script has added or changed."""
        network = self._network
        self.weights.follow_listings()
        self.weights.raise_limits()
        if network.may_follow_draws:
            self.ranks.keep_seed()
        if self._translation.is_behind():
            self._extend()
        elif not (network.changed_nodes or network.changed_weights or network.are_kinds_changed):
            return
        self.ranks.start()
        for block in list(network.changed_nodes):
            self._change_nodes(block, network.changed_nodes[block])
            del network.changed_nodes[block]
        if network.are_kinds_changed:
            self.weights.change_kinds()
        if network.changed_weights:
            self._change_weights(np.unique(np.concatenate(network.changed_weights)))
        network.changed_weights, network.are_kinds_changed = [], False
        self._recorders.note_generators()

    def count_spikes(self) -> int:
        """Return the number of all neurons' spikes in the last call of `simulate`."""
        totals = [self.ranks.count_spikes(it) for it in (self._begun_at, self._network.step)]
        return totals[1] - totals[0] - self._uncounted

    def may_have_undelivered_spikes(self) -> bool:
        """Tell whether NEST may still hold spikes that have yet to pass a synapse between two neurons."""
        network = self._network
        if self._undelivered[0] != network.step:
            are_devices, table = network.nodes.are_devices, network.table
            has_synapses = network.rules or not (are_devices(table.source) | are_devices(table.target)).all()
            # The spikes of the whole last call are quicker to count, and leave out those of generators.
            may_have = bool(
                has_synapses
                and (self._begun_at > network.delivered or self.count_spikes())
                and self.ranks.has_spikes_after(network.delivered)
            )
            self._undelivered = network.step, may_have
        return self._undelivered[1]

    def has_read(self, block: Block, name: str) -> bool:
        """Tell whether this is a variable whose present values are in its block."""
        return (block, name) in self._fresh

    def read_variable(self, block: Block, name: str) -> None:
        """Put the present values of a variable into its block, where the script has not just set them."""
        if block in self.placement.blocks and not self.has_read(block, name):
            # What begins a new store waits for the next run.
            is_extended = self._translation.is_behind()
            if not (is_extended or self.weights.excesses()) and self.limits.allow_changes():
                self._catch_up()
            owners = [it for it in self.placement.populations if it.block is block]
            values = np.concatenate([self.ranks.values(it.name, name) for it in owners])
            indices, is_unset = block.indices(np.arange(block.size)), np.ones(block.size, bool)
            for changed in self._network.changed_nodes.get(block, {}).get(name, []):
                is_unset[changed] = False
            block.put_each(name, indices[is_unset[indices]], values[is_unset[indices]])
            self._fresh.add((block, name))

    def update_recorder(self, node: int) -> None:
        """Give it all events that it would have in NEST by now."""
        recorders = self._recorders
        self.weights.update_recorder([it for it in recorders.weight_taps if it.output is recorders[node]])
        recorders.catch_up(node, self.placement, self.ranks.results)

    def _extend(self) -> None:
        network = self._network
        is_late, added = network.has_run, self._translation.extend()
        self.ranks.extend(added.populations, added.projections, self.projections.lists)
        if not is_late and any(it.rule for it in self.projections.all):
            self.ranks.list_distorted(self._translation.as_list)
        for projection in self.projections.all[len(self.projections.all) - len(added.projections) :]:
            if len(recorder := network.catalog[projection.kind.model].defaults["weight_recorder"]):
                sources = self.projections.sources(projection)
                keys = self._recorders.tap_weights(int(recorder[0]), projection, sources, self.placement)
                self.ranks.redefine_projection(projection.number, keys)
        if self._recorders.extend() or not is_late:
            self.ranks.record(self._recorders.records(self.placement))
        for channel in added.channels:
            channel.update(network)
            self._change_channel(channel, is_new=True)
        if is_late:
            self._restart_noise(added.channels)
            for block in added.blocks:
                names = [it for it in block.model.defaults if not is_structural(block, it)]
                network.changed_nodes[block] = {it: [np.arange(block.size)] for it in names}
            self.weights.change_rows(added.synapses)
        has_listed = any(it.rows is not None and it.is_random for it in network.rules)
        if has_listed or network.has_drawn or network.has_earlier_seeds or self._translation.feeds.are_random:
            self.ranks.keep_seed()
        self.ranks.start()
        for population in self.placement.populations if is_late else ():
            if population.block in added.blocks and population.model in _installed.models:
                self.ranks.set(population.name, np.arange(population.size), {_installed.EXISTS: 1.0})
        network.has_run, network.simulated_nodes = True, network.nodes.count

    def _later(self, step: int, change: Callable[[], None]) -> None:
        if step > self._network.step:
            self._waiting[step].append(change)
        else:
            change()

    def _stimulate(self, channel: Channel, entries: dict[Hashable, Tree]) -> None:
        self.ranks.stimulate(channel.place(entries, self._lengths))

    def _change_channel(self, channel: Channel, *, is_new: bool = False) -> None:
        """Have what its generators send from now on take effect when it arrives."""
        network = self._network
        arrival = network.step + 1 + channel.lag
        self._later(0 if is_new else arrival, partial(self._stimulate, channel, channel.entries(network)))
        self._alarms.pop(channel, None)
        if channel.alarm < NEVER:
            self._alarms[channel] = channel.alarm

    def _restart_noise(self, new: list[Channel]) -> None:
        """In NEST, a noise_generator that gets another target draws anew for all."""
        for channel in self._translation.channels[: -len(new)]:
            reconnected = [it.generators for it in new if it.block is channel.block]
            if reconnected and isinstance(channel, NoiseChannel):
                channel.update(self._network, np.concatenate(reconnected))
                self._change_channel(channel)

    def _change_nodes(self, block: Block, changes: dict[str, list[Ints]]) -> None:
        if block.model.role in (Role.SPIKE_GENERATOR, Role.CURRENT_GENERATOR):
            is_changed = np.zeros(block.size, bool)
            is_changed[np.concatenate([it for indices in changes.values() for it in indices])] = True
            _signals.update_schedules(self._network, block, np.flatnonzero(is_changed))
            self._translation.feeds.update(block, changes)
            for channel in self._translation.channels:
                if channel.block is block and is_changed[channel.generators].any():
                    channel.update(self._network)
                    self._change_channel(channel)
            return
        # Parameters that only fit each other have to reach a neuron together.
        others = block.model.variables.union(OF_TRACES, _installed.have_done_their_work(block.model.base))
        of_parameters = [name for name in changes if name not in others]
        for names in filter(None, [of_parameters, *([it] for it in changes if it in block.model.variables)]):
            indices = np.unique(np.concatenate([it for name in names for it in changes[name]]))
            numbers = np.sort(self.placement.numbers(block.first + indices))
            for population, at in self.placement.by_population(numbers):
                is_whole = any(is_structural(block, it) for it in names)
                neurons = np.arange(population.size) if is_whole else numbers[at] - population.first
                own = self.placement.ids[population.first + neurons] - block.first
                self._set(
                    population, neurons, {it: native_values(self._network, block, it, own) for it in names}
                )

    def _set(self, population: Population, neurons: Ints, values: Tree) -> None:
        """An `iaf_psc_alpha` of the ranks would scale a spike that has just arrived by its new `tau_syn`."""
        is_alpha = population.model == "iaf_psc_alpha" and self._network.step
        slopes = [f"dI_syn_{it}" for it in ("ex", "in") if is_alpha and f"tau_syn_{it}" in values]
        before = {it: self.ranks.values(population.name, it) for it in slopes}
        self.ranks.set(population.name, neurons, values)
        for name, old in before.items():
            if len(scaled := np.flatnonzero(self.ranks.values(population.name, name) != old)):
                self.ranks.set(population.name, scaled, {name: by_neuron(old[scaled])})

    def _change_weights(self, rows: Ints) -> None:
        of_devices = rows[self._network.table.projection[rows] < 0]
        for channel in self._translation.channels if len(of_devices) else ():
            if np.isin(of_devices, channel.rows).any():
                self._change_channel(channel)
        self.weights.change_rows(rows)

    def _feed(self, until: int) -> None:
        batches = list(self._translation.feeds.fire(self._network.step, until))
        for spikes, (neurons, steps) in zip(batches, self._bursts.hold(batches), strict=True):
            self._recorders.take_events(*spikes.recorded)
            senders = self.placement.ids[spikes.neurons]
            for tap in (it for it in self._recorders.weight_taps if it.is_foreseen):
                tap.take_spikes(senders, spikes.steps)
            of_parrots = np.count_nonzero(self._network.nodes.roles(senders[senders > 0]) == Role.PARROT)
            self._uncounted += len(senders) - int(of_parrots) - spikes.injected
            for population, at in self.placement.by_population(neurons):
                self.ranks.fire(population.name, neurons[at] - population.first, steps[at])

    def _advance(self, until: int) -> None:
        ids, after = self.placement.ids, self._network.step
        if spikes := self.ranks.advance(until):
            return self._recorders.take_spikes(ids[spikes[1]], spikes[0].astype(np.int64))
        stride = _READ_AT_ONCE // len(ids) + 1
        for start in range(after, until if self._recorders.wants_spikes else after, stride):
            steps, neurons = self.ranks.results()._log.spikes(
                start, min(start + stride, until), [(0, len(ids))]
            )
            self._recorders.take_spikes(ids[neurons], steps.astype(np.int64))
        return None
