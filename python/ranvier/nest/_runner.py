"""Simulating a network, and keeping the ranks up to date with what the script changes."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable
from functools import partial

import numpy as np

from ranvier._tree import Tree
from ranvier.nest import _signals
from ranvier.nest._arrays import Floats, Ints, groups
from ranvier.nest._catalog import Role, learns
from ranvier.nest._errors import refuse
from ranvier.nest._network import Network
from ranvier.nest._nodes import Block
from ranvier.nest._placement import is_structural, native_values
from ranvier.nest._projections import Projection
from ranvier.nest._ranks import Ranks
from ranvier.nest._recorders import Recorders
from ranvier.nest._stimuli import Channel
from ranvier.nest._synapses import pair_keys
from ranvier.nest._translation import Translation

# Generators make the spikes of at most so many steps at a time.
_STEPS_FED_AT_ONCE = 100_000
# The spikes of a long stretch are read in pieces of so many steps times neurons.
_READ_AT_ONCE = 10**9
# These take the weight of a spike when it first acts, which is in the step after it has arrived.
_TAKE_WEIGHTS_LATE = "iaf_psc_exp", "iaf_psc_alpha"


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
        # The variables of blocks, and the projections, that have been read at this step.
        self._fresh: set[object] = set()
        self._begun_at = self._fired_for_generators = 0

    def simulate(self, until: int) -> None:
        """Go on through this step."""
        network = self._network
        self.catch_up()
        self._begun_at, self._fired_for_generators = network.step, 0
        fed = network.step if self._translation.feeds else until
        while network.step < until:
            if fed == network.step:
                self._feed(fed := min(until, fed + _STEPS_FED_AT_ONCE))
            stop = min(
                [fed, *self._waiting, *(it.next_stop(network.step) for it in self._recorders.weight_taps)]
            )
            self._advance(stop)
            network.step, self._fresh = stop, set()
            for tap in self._recorders.weight_taps:
                tap.read(stop, self.read_rule)
            for change in self._waiting.pop(stop, []):
                change()

    def catch_up(self) -> None:
        """Tell the ranks all that the script has added or changed."""
        network = self._network
        self._follow_listings()
        if self._translation.is_behind():
            self._extend()
        elif not (network.changed_nodes or network.changed_weights or network.are_kinds_changed):
            return
        for block in list(network.changed_nodes):
            self._change_nodes(block, network.changed_nodes[block])
            del network.changed_nodes[block]
        if network.are_kinds_changed:
            self._change_kinds()
        if network.changed_weights:
            self._change_weights(np.unique(np.concatenate(network.changed_weights)), network.delivered)
        network.changed_weights, network.are_kinds_changed = [], False
        self._recorders.note_generators()

    def count_spikes(self) -> int:
        """Return the number of all neurons' spikes in the last call of `simulate`."""
        totals = [self.ranks.count_spikes(it) for it in (self._begun_at, self._network.step)]
        return totals[1] - totals[0] - self._fired_for_generators

    def read_variable(self, block: Block, name: str) -> None:
        """Put the present values of a variable into its block."""
        if block in self.placement.blocks and (block, name) not in self._fresh:
            self.catch_up()
            owners = [it for it in self.placement.populations if it.block is block]
            values = np.concatenate([self.ranks.values(it.name, name) for it in owners])
            block.put_each(name, block.indices(np.arange(block.size)), values)
            self._fresh.add((block, name))

    def read_rule(self, number: int, sources: Ints | None, targets: Ints | None) -> tuple[Ints, Floats]:
        """Return the ascending `pair_keys` and the weights of a projection between these nodes."""
        source, target, weight, _ = self.ranks.weights(self.projections.choice(number, sources, targets))
        pairs = pair_keys(self.placement.ids[source], self.placement.ids[target])
        order = np.argsort(pairs, kind="stable")
        return pairs[order], weight[order]

    def read_weights(self, rows: Ints) -> None:
        """Put the present weights of these rows into the table, as far as they learn."""
        self._follow_listings()
        numbers = np.unique(self._network.table.projection[rows])
        for projection in (self.projections.all[it] for it in numbers.tolist() if it >= 0):
            if learns(projection.kind.base) and projection not in self._fresh:
                self.projections.sort(projection)
                projection.weights = self.ranks.weights(self.projections.choice(projection.number))[2]
                self._fresh.add(projection)
                is_unset = ~np.isin(
                    projection.rows, np.concatenate([projection.rows[:0], *self._network.changed_weights])
                )
                self._network.table.weight[projection.rows[is_unset]] = projection.weights[is_unset]

    def _extend(self) -> None:
        network = self._network
        is_late, added = network.has_run, self._translation.extend()
        self.ranks.extend(added.populations, added.projections, self.projections.lists)
        for projection in self.projections.all[len(self.projections.all) - len(added.projections) :]:
            if len(recorder := network.catalog[projection.kind.model].defaults["weight_recorder"]):
                sources = self.projections.sources(projection)
                are_fed = all(self.placement.is_source(it.block) for it in network.nodes.parts(sources))
                self._recorders.tap_weights(int(recorder[0]), projection, sources, are_fed=are_fed)
        if self._recorders.extend() or not is_late:
            self.ranks.record(self._recorders.records(self.placement))
        for channel in added.channels:
            self._stimulate(channel, channel.entries(network))
        if is_late:
            for block in added.blocks:
                names = [it for it in block.model.defaults if not is_structural(block, it)]
                network.changed_nodes[block] = {it: [np.arange(block.size)] for it in names}
            self._change_weights(added.synapses, network.step)
        self.ranks.start()
        network.has_run = True

    def _later(self, step: int, change: Callable[[], None]) -> None:
        if step > self._network.step:
            self._waiting[step].append(change)
        else:
            change()

    def _stimulate(self, channel: Channel, entries: list[Tree]) -> None:
        self.ranks.stimulate(channel.place(entries, self._lengths))

    def _change_channel(self, channel: Channel) -> None:
        change = partial(self._stimulate, channel, channel.entries(self._network))
        self._later(self._network.step + 1 + channel.lag, change)

    def _change_nodes(self, block: Block, changes: dict[str, list[Ints]]) -> None:
        if block.model.role in (Role.SPIKE_GENERATOR, Role.CURRENT_GENERATOR):
            is_changed = np.zeros(block.size, bool)
            is_changed[np.concatenate([it for indices in changes.values() for it in indices])] = True
            _signals.update_schedules(self._network, block, np.flatnonzero(is_changed))
            self._translation.feeds.update(block)
            for channel in self._translation.channels:
                if channel.block is block and is_changed[channel.generators].any():
                    self._change_channel(channel)
            return
        # Parameters that only fit each other have to reach a neuron together.
        of_parameters = [name for name in changes if name not in block.model.variables]
        for names in filter(None, [of_parameters, *([it] for it in changes if it in block.model.variables)]):
            indices = np.unique(np.concatenate([it for name in names for it in changes[name]]))
            numbers = np.sort(self.placement.numbers(block.first + indices))
            for population, at in self.placement.by_population(numbers):
                own = self.placement.ids[numbers[at]] - block.first
                for name in (it for it in names if is_structural(block, it)):
                    if len(own) < population.size or len(groups(block.column(name, own))) > 1:
                        refuse(
                            f"giving single neurons another {name} after Simulate",
                            "set it before, or for all",
                        )
                values = {it: native_values(block, it, own) for it in names}
                self.ranks.set(population.name, numbers[at] - population.first, values)

    def _follow_listings(self) -> None:
        """Take note where the script has moved the synapses of a running rule into the table."""
        for projection in self.projections.all if self._translation.is_behind() else ():
            if not (rule := projection.rule) or rule.rows is None or len(projection.rows):
                continue
            self.projections.adopt_rows(
                projection, np.arange(rule.rows.start, rule.rows.stop), rule.first_weights
            )
            if not learns(rule.kind.base):
                self.ranks.change_projection(projection.number, self.projections.as_list(projection))

    def _change_kinds(self) -> None:
        for projection in self.projections.all:
            if (kind := self.projections.present_kind(projection)).params != projection.kind.params:
                self.ranks.change_projection(projection.number, kind.native_keys())
                projection.kind = kind

    def _change_weights(self, rows: Ints, sent: int) -> None:
        """Give the ranks the weights of these rows, for the spikes that come after the step `sent`."""
        table, placement = self._network.table, self.placement
        if len(of_devices := rows[table.projection[rows] < 0]):
            if np.isin(of_devices, self._translation.relayed).any():
                refuse(
                    "new weights for the connections of this generator after Simulate",
                    "put a parrot behind it",
                )
            for channel in self._translation.channels:
                if np.isin(of_devices, channel.rows).any():
                    self._change_channel(channel)
        rows = rows[table.projection[rows] >= 0]
        self.read_weights(rows)
        is_late = np.array([it.model in _TAKE_WEIGHTS_LATE for it in placement.populations], bool)
        due = (
            sent
            + table.delay[rows]
            + is_late[placement.population_numbers(placement.numbers(table.target[rows]))]
        )
        due[np.array([learns(it.kind.base) for it in self.projections.all], bool)[table.projection[rows]]] = 0
        for at in groups(table.projection[rows], due):
            projection = self.projections.all[table.projection[rows[at[0]]]]
            self._later(
                int(due[at[0]]), partial(self._set_weights, projection, rows[at], table.weight[rows[at]])
            )

    def _set_weights(self, projection: Projection, rows: Ints, weights: Floats) -> None:
        self.ranks.set_weights(*self.projections.with_weights(projection, rows, weights))

    def _feed(self, until: int) -> None:
        for spikes in self._translation.feeds.fire(self._network.step, until):
            self._recorders.take_events(*spikes.recorded)
            for tap in (it for it in self._recorders.weight_taps if it.is_foreseen):
                tap.take_spikes(self.placement.ids[spikes.neurons], spikes.steps)
            for population, at in self.placement.by_population(spikes.neurons):
                self.ranks.fire(population.name, spikes.neurons[at] - population.first, spikes.steps[at])
                if not population.block or population.block.model.fixed["element_type"] != "neuron":
                    self._fired_for_generators += len(at)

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
