"""Who records what, and dealing the spikes and the samples of a run out to the recorders."""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import product

import numpy as np

from ranvier._fronts.spelling import part
from ranvier._tree import Tree
from ranvier.nest import _dopamine, _signals
from ranvier.nest._arrays import Floats, Ints, groups, ranges, spans
from ranvier.nest._catalog import Role
from ranvier.nest._errors import NESTErrors
from ranvier.nest._network import Network
from ranvier.nest._nodes import Block
from ranvier.nest._outputs import Files, Output
from ranvier.nest._placement import Placement
from ranvier.nest._projections import Projection
from ranvier.nest._weight_recorders import WeightTap
from ranvier.reading import Run

# NEST shows this current in the step before the one in which it acts.
_SHOWN_EARLY = "I_injected"


@dataclass
class _Meter:
    """The nodes that a multimeter samples, the step after which it does so for each, and how far it has."""

    taken: int
    targets: Ints = field(default_factory=lambda: np.empty(0, np.int64))
    since: Ints = field(default_factory=lambda: np.empty(0, np.int64))


class Recorders:
    """All of a network. Events reach a recorder only when it is read or changed, or has to write them."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._outputs: dict[int, Output] = {}
        self._meters: dict[int, _Meter] = {}
        # The row of each connection to a spike recorder, by sender, and for each id the place of its first.
        self._senders = self._taps = np.empty(0, np.int64)
        self._firsts = np.zeros(2, np.int64)
        # The senders and the steps of spikes that have yet to be dealt out.
        self._spikes: list[tuple[Ints, Ints]] = []
        # For each generator that is sampled, its properties with the step after which they held.
        self._generators: dict[int, list[tuple[int, Tree]]] = {}
        self.weight_taps: list[WeightTap] = []
        self._rows = 0
        # The recorders that do not keep their events, and have to get them after each run.
        self.writers: list[int] = []
        # For each connection that may fail, the random numbers that decide about its spikes.
        self._failures: dict[int, np.random.Generator] = {}
        # By meter and recordable, samples that were taken again: step, places among its targets, and values.
        self._retaken: dict[tuple[int, str], list[tuple[int, Ints, Floats]]] = defaultdict(list)

    def __getitem__(self, node: int) -> Output:
        if node not in self._outputs:
            self._outputs[node] = Output(self._network, node)
        return self._outputs[node]

    def extend(self) -> bool:
        """Take in the new connections of recorders, and tell whether there are any."""
        network, table, new = self._network, self._network.table, slice(self._rows, None)
        sources, targets = table.source[new], table.target[new]
        roles = network.nodes.roles(sources)
        is_tap = (roles <= Role.PARROT) & (network.nodes.roles(targets) == Role.SPIKE_RECORDER)
        self.deal_out()
        senders = np.append(self._senders, sources[is_tap])
        taps = np.append(self._taps, self._rows + np.flatnonzero(is_tap))
        order = np.argsort(senders, kind="stable")
        self._senders, self._taps = senders[order], taps[order]
        self._firsts = np.append(0, np.cumsum(np.bincount(senders, minlength=network.nodes.count + 1)))
        meters, targets = sources[roles == Role.METER], targets[roles == Role.METER]
        for at in groups(meters):
            meter = self._meters.setdefault(int(meters[at[0]]), _Meter(network.step))
            meter.targets = np.append(meter.targets, targets[at])
            meter.since = np.append(meter.since, np.full(len(at), network.step))
        for node in targets[network.nodes.roles(targets) != Role.NEURON].tolist():
            self._generators.setdefault(node, [])
        self._rows = table.size
        return bool(is_tap.any() or len(meters))

    def tap_weights(self, node: int, projection: Projection, sources: Ints, placement: Placement) -> Tree:
        """Have a weight recorder follow a projection from these nodes. Return the keys that this takes."""
        senders, targets = (self[node].device[it].astype(np.int64) for it in ("senders", "targets"))
        are_fed = bool(placement.have_model(sources, "spike_source").all())
        sources = np.intersect1d(sources, senders) if len(senders) else sources
        sources, chosen = sources[placement.numbers(sources) >= 0], targets if len(targets) else None
        numbers = {"sources": sources} | ({} if chosen is None else {"targets": chosen})
        numbers = {key: np.setdiff1d(placement.numbers(ids), -1) for key, ids in numbers.items()}
        if not all(map(len, numbers.values())):
            return {}
        latency, kind = self._network.delay_extremes[0], projection.kind
        self.weight_taps.append(
            WeightTap(self[node], projection.number, kind.receptor, sources, chosen, latency, are_fed)
        )
        ends = {key: placement.end(it) for key, it in numbers.items()}
        return {"record": {"at_spikes": ends | {"variable": _dopamine.passed_on(self._network, kind)}}}

    def records(self, placement: Placement) -> dict[str, Tree]:
        """Return the `record` of each population that has one."""
        records: dict[str, Tree] = defaultdict(lambda: {"spikes": False})
        is_recorded = np.diff(self._firsts) > 0
        for tap in self.weight_taps:
            is_recorded[tap.sources] = True
        numbers = np.flatnonzero(is_recorded[placement.ids])
        for population, at in placement.by_population(numbers):
            is_whole = len(at) == population.size
            records[population.name]["spikes"] = is_whole or {"neurons": part(numbers[at] - population.first)}
        wanted = defaultdict(list)
        for node, meter in self._meters.items():
            neurons = meter.targets[self._network.nodes.roles(meter.targets) == Role.NEURON]
            numbers, every = placement.numbers(neurons), math.gcd(*self._grid(node))
            for population, at in placement.by_population(numbers):
                for name in self[node].columns:
                    for variable in population.variables_of(name):
                        wanted[population.name, variable].append(
                            (numbers[at] - population.first, 1 if variable == _SHOWN_EARLY else every)
                        )
        # A population has one interval for a variable, so meters that differ share a finer one.
        for (name, variable), wishes in wanted.items():
            indices, intervals = zip(*wishes, strict=True)
            interval = self._network.ms(math.gcd(*intervals))
            records[name][variable] = {
                "neurons": part(np.unique(np.concatenate(indices))),
                "interval": interval,
            }
        return dict(records)

    @property
    def wants_spikes(self) -> bool:
        """Whether the spikes of any neuron are recorded."""
        return bool(len(self._senders) or self.weight_taps)

    def open(self, files: Files) -> None:
        """Make the text files of all recorders that write any."""
        self.writers = [
            block.first + index
            for block in self._network.nodes.blocks
            if "record_to" in block.values
            for index in np.flatnonzero(block.column("record_to", np.arange(block.size)) != "memory").tolist()
        ]
        for node in self.writers:
            self[node].open(files)

    def take_spikes(self, senders: Ints, steps: Ints) -> None:
        """Take the next spikes of neurons."""
        self._spikes.append((senders, steps))
        for tap in self.weight_taps:
            if not tap.is_foreseen:
                tap.take_spikes(senders, steps)
        if self.writers:
            self.deal_out()
        length = self._network.delay_extremes[0]
        for node in self.writers if len(steps) else ():
            self[node].release((int(steps.max()) - 1) // length * length)

    def take_events(self, rows: Ints, senders: Ints, steps: Ints) -> None:
        """Send each spike along its row of the table, to a recorder."""
        table, is_passed = self._network.table, np.ones(len(rows), bool)
        chances = np.array([it.p_transmit for it in table.kinds])[table.kind[rows]]
        doubtful = np.flatnonzero(chances < 1)
        for at in (doubtful[it] for it in groups(rows[doubtful])):
            if (row := int(rows[at[0]])) not in self._failures:
                self._failures[row] = np.random.default_rng([self._network.rng_seed, 0, row + 1])
            is_passed[at] = self._failures[row].random(len(at)) < chances[at]
        for at in groups(table.target[rows], is_passed):
            if is_passed[at[0]]:
                self[int(table.target[rows[at[0]]])].add(senders[at], steps[at])

    def deal_out(self) -> None:
        """Give the spikes of neurons to their recorders."""
        if self._spikes:
            (senders, steps), self._spikes = map(np.concatenate, zip(*self._spikes, strict=True)), []
            spikes, taps = spans(self._firsts[senders], self._firsts[senders + 1] - self._firsts[senders])
            self.take_events(self._taps[taps], senders[spikes], steps[spikes])

    def sample_currents_again(self, placement: Placement, read: Callable[[str, str], Floats]) -> None:
        """The ranks' samples of this step have the old weights of the spikes that are just arriving."""
        now = self._network.step
        for node, meter in self._meters.items():
            names, (interval, offset) = {"I_syn_ex", "I_syn_in"} & set(self[node].columns), self._grid(node)
            if not names or now < offset or (now - offset) % interval:
                continue
            places = np.flatnonzero(placement.have_model(meter.targets, "iaf_psc_exp"))
            numbers = placement.numbers(meter.targets[places])
            for (population, at), name in product(placement.by_population(numbers), sorted(names)):
                values = read(population.name, name)[numbers[at] - population.first]
                self._retaken[node, name].append((now, places[at], values))

    def catch_up(self, node: int, placement: Placement, results: Callable[[], Run]) -> None:
        """Give a recorder all events that it would have in NEST by now."""
        if not (meter := self._meters.get(node)):
            self.deal_out()
            return self[node].release(self._network.step)
        network, (interval, offset), names = self._network, self._grid(node), self[node].columns
        first = offset + max((meter.taken - offset) // interval + 1, 0) * interval
        if not (len(steps := np.arange(first, network.delivered + 1, interval)) and names):
            meter.taken = max(meter.taken, network.delivered)
            return None
        # A store has the samples of many neurons side by side, so all meters that are alike share one read.
        alike = [
            other
            for other, it in self._meters.items()
            if it.taken == meter.taken
            and self[other].columns == names
            and self._grid(other) == (interval, offset)
        ]
        targets = [self._meters[it].targets for it in alike]
        ends = np.cumsum([len(it) for it in targets])[:-1]
        columns = [self._samples(it, np.concatenate(targets), steps, placement, results) for it in names]
        for other, *own in zip(alike, *(np.split(it, ends, axis=1) for it in columns), strict=True):
            self._add_samples(other, steps, interval, offset, own)
        return None

    def _add_samples(self, node: int, steps: Ints, interval: int, offset: int, columns: list[Floats]) -> None:
        """Give a meter the events of these steps, from each of its recordables by step and target."""
        network, meter = self._network, self._meters[node]
        for name, column in zip(self[node].columns, columns, strict=True):
            while (retaken := self._retaken[node, name]) and retaken[0][0] <= steps[-1]:
                step, places, values = retaken.pop(0)
                column[steps.searchsorted(step), places] = values
        # With an offset, NEST leaves out the first step of a connection.
        times, places = np.nonzero(steps[:, None] > meter.since + (offset > 0))
        # NEST asks one node after the other for its samples of a slice.
        if interval < network.delay_extremes[0]:
            order = np.lexsort((places, (steps[times] - 1) // network.delay_extremes[0]))
            times, places = times[order], places[order]
        self[node].add(meter.targets[places], steps[times], *(it[times, places] for it in columns))
        meter.taken = network.delivered

    def _grid(self, node: int) -> tuple[int, int]:
        device = self[node].device
        interval, offset = (
            self._network.steps(f"an {it}", device[it], rounds_up=True) for it in ("interval", "offset")
        )
        if interval < 1:
            raise NESTErrors.BadProperty("the interval of a multimeter must be at least the resolution")
        return interval, offset

    def _samples(
        self, name: str, sampled: Ints, steps: Ints, placement: Placement, results: Callable[[], Run]
    ) -> Floats:
        """Return one recordable of the `sampled` nodes, by step and node."""
        nodes, (targets, places) = self._network.nodes, np.unique(sampled, return_inverse=True)
        values, is_neuron = np.zeros((len(steps), len(targets))), nodes.roles(targets) == Role.NEURON
        for column in np.flatnonzero(~is_neuron):
            block = nodes.block_of(targets[column])
            values[:, column] = self._signal(name, block, targets[column] - block.first, steps)
        numbers, owners = placement.numbers(targets[is_neuron]), defaultdict(list)
        for population, at in placement.by_population(numbers):
            for variable in population.variables_of(name):
                owners[variable].append(numbers[at])
        for variable, neurons in owners.items():
            run, chosen = results(), ranges(np.concatenate(neurons))
            which = variable, run._recording.traces[2].index(variable)
            first, last = (steps[[0, -1]] + (lead := int(variable == _SHOWN_EARLY))).tolist()
            found_steps, found_neurons, found = run._log.samples(first - 1, last, chosen, which)
            found_steps -= lead
            is_due = steps[times := steps.searchsorted(found_steps)] == found_steps
            values[times[is_due], targets.searchsorted(placement.ids[found_neurons[is_due]])] += found[is_due]
        return values[:, places]

    def _signal(self, name: str, block: Block, index: int, steps: Ints) -> Floats:
        """Return what a generator has sent, by the properties that it had at each step."""
        values = np.zeros(len(steps))
        for since, generator in self._generators[block.first + index]:
            own, active = steps[steps > since], _signals.stamps(self._network, block.model, generator)
            is_shown = (name == "rate") | ((own >= active.start) & (own < active.stop))
            values[steps > since] = is_shown * _signals.sampled(block.model, generator, own, self._network.dt)
            values[steps > since] *= generator.get(_signals.STRENGTHS.get(block.model.base, ""), 1)
        return values

    def note_generators(self) -> None:
        """Keep the properties that sampled generators have from now on."""
        nodes = self._network.nodes
        for node, history in self._generators.items():
            history.append((self._network.step, (block := nodes.block_of(node)).status(node - block.first)))
