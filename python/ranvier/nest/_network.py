"""All that a script has made since `ResetKernel`, and what of that the ranks have yet to hear."""

from __future__ import annotations

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from hashlib import sha256
from itertools import count
from typing import Any

import numpy as np

from ranvier._clock import Clock
from ranvier._fronts.spelling import delay_steps, mixed
from ranvier.nest import _parameters
from ranvier.nest._arrays import Ints
from ranvier.nest._catalog import Catalog
from ranvier.nest._errors import NESTErrors
from ranvier.nest._geometry import Layer
from ranvier.nest._nodes import Block, Nodes
from ranvier.nest._synapses import Kind, Rule, Table

NEVER = 2**40
"""A step that no run reaches."""

LAST_STEP = 2**32 - 2**20
"""One that a model can still name, with room for any delay."""

_NESTS_SEED = 143202461


class Network:
    """The nodes and connections, the time grid and the seeds.

    Attributes:
        step: How many steps have been simulated.
        prepared_at: The step of the last `Prepare`, with which each `Simulate` begins.
        threads: NEST's number of them at that time, which decides the order of a recorder's events.
        run_starts: The step at which each `Run` has begun.
        connects: By synapse model, how many calls of `Connect` have joined neurons.
        sorted_connects: The same at the time when NEST last sorted its connections. Each sort has its own.
        simulated_nodes: How many nodes there were in the last run.
        has_run: Whether the ranks have been given the network.
        changed_nodes: By block and property, the indices of the nodes that were set since they last heard.
        changed_weights: The same for rows of the table.
        are_kinds_changed: The same for the parameters of any synapses.
        has_shown_draws: Whether the script has read synapses or results that another seed may change.
        may_follow_draws: Whether it has set any value since, which it may have worked out from those.
        measured_synapses: How many have been drawn only to find their shortest and their longest delay.
        are_delays_estimated: Whether a rule's delays by distance were only sampled, since it is too large.
        cached_layers: By their dimensions, the layer whose positions NEST would have cached, and its nodes.
        packet_histories: For each pulsepacket_generator that was set, the step of the last `set`, and the
            last step until then in which it drew ahead, or 0.
        unfinished_loops: By collection and property, where a loop over the connections has to go on and with
            which value, so that NEST's order does not matter.
        seeds_of_laws: For each distribution that ranks draw for a list, the `rng_seed` of its `Connect`.
        uses_wfr: The kernel's `use_wfr`.
        wfr_comm_interval: The kernel's, as the script has given it.
        delay_limits: The least and the greatest delay, in steps, if the script has set them.
    """

    def __init__(self) -> None:
        self.catalog, self.nodes, self.table, self.rules = Catalog(), Nodes(), Table(), list[Rule]()
        self.dt, self.tics_per_ms, self.step, self.has_run = 0.1, 1000.0, 0, False
        self.prepared_at = self.simulated_nodes = 0
        self.threads, self.run_starts = 1, list[int]()
        self.connects, self.sorted_connects = Counter[str](), Counter[str]()
        self.changed_nodes: defaultdict[Block, dict[str, list[Ints]]] = defaultdict(dict)
        self.changed_weights: list[Ints] = []
        self.are_kinds_changed = self.has_shown_draws = self.may_follow_draws = False
        self.uses_wfr, self.wfr_comm_interval = True, 1.0
        self.delay_limits: tuple[int, int] | None = None
        self._delays: tuple[int, int] | None = None
        self._streams = Counter[int]()
        self._known_streams: dict[tuple[bytes, int], int] = {}
        self.measured_synapses, self.are_delays_estimated = 0.0, False
        self.cached_layers: dict[int, tuple[Layer, Ints]] = {}
        self.packet_histories: dict[int, tuple[int, int]] = {}
        self.unfinished_loops: dict[tuple[object, str], tuple[int, float]] = {}
        self.seeds_of_laws: dict[str, int] = {}
        self.rng_seed, self._drawn_since_seed, self._has_drawn = _NESTS_SEED, b"", False
        _parameters.reseed(_NESTS_SEED)

    def reseed(self, seed: int) -> None:
        """Take a new `rng_seed`."""
        self._has_drawn = self.has_drawn
        self.rng_seed, self._drawn_since_seed = seed, b""
        _parameters.reseed(seed)

    def note_sorted(self) -> None:
        """Note that NEST would now sort the connections between neurons, if there are new ones."""
        if self.connects != self.sorted_connects:
            self.sorted_connects = self.connects.copy()

    def note_values(self) -> None:
        """Note that the script gives the model some."""
        self.may_follow_draws = self.has_shown_draws

    @property
    def has_drawn(self) -> bool:
        """Whether the script's process has drawn any random number."""
        return self._has_drawn or not _parameters.is_fresh(self.rng_seed)

    @property
    def has_earlier_seeds(self) -> bool:
        """Whether the ranks draw any synapses with another seed than the last."""
        return any(
            it != self.rng_seed for it in (*self.seeds_of_laws.values(), *(it.seed for it in self.rules))
        )

    @property
    def seeds(self) -> dict[str, int]:
        """The `seed` and the `trial` of the run. As in NEST, the last `rng_seed` alone decides the noise."""
        return {"seed": self.rng_seed, "trial": 0}

    def wired_by(self, stream: Any, seed: int, kind: Kind) -> Any:
        """Spell a stream so that its synapses follow this seed, and their failures the last one too."""
        if seed == self.rng_seed:
            return stream
        failures = {"p_transmit": mixed(self.rng_seed, stream)} if kind.base == "bernoulli_synapse" else {}
        return (stream if isinstance(stream, dict) else {"pairs": stream}) | {"seed": seed} | failures

    def new_stream(self, seed: int) -> int:
        """Return a number that keys the draws of one projection with this seed."""
        self._streams[seed] += 1
        return self._streams[seed]

    def stream_of_list(self, kind: Kind) -> Any:
        """Return a new one for listed synapses. It keys their failures, or the parameters that ranks draw."""
        seed = next((self.seeds_of_laws[it] for _, it in kind.params if isinstance(it, str)), self.rng_seed)
        return self.wired_by(self.new_stream(seed), seed, kind)

    def streams_of(self, rule: object) -> Callable[[], int]:
        """Return what gives the streams of a rule. As in NEST, the same draws after the same seed agree."""
        draws = self._drawn_since_seed, _parameters.generator.bit_generator.state, rule
        self._drawn_since_seed = name = sha256(repr(draws).encode()).digest()
        numbers = count()
        return lambda: self._known_streams.setdefault((name, next(numbers)), self.new_stream(self.rng_seed))

    def kinds_of(self, model: str) -> list[Kind]:
        """Return those of the connections that have this synapse model."""
        listed = (self.table.kinds[it] for it in np.flatnonzero(np.bincount(self.table.kind)))
        return [it for it in (*listed, *(rule.kind for rule in self.rules)) if it.model == model]

    def change_kinds(self, change: Callable[[Kind], Kind]) -> None:
        """Replace the kind of each connection."""
        self.table.change_kinds(change)
        for rule in self.rules:
            rule.kind = change(rule.kind)
        self.are_kinds_changed = True

    @property
    def tics_per_step(self) -> int:
        """The length of a step, in the unit in which NEST holds times."""
        return round(self.dt * self.tics_per_ms)

    def set_grid(self, dt: float, tics_per_ms: float) -> None:
        """Take a new resolution, and move the defaults that do not fit it as NEST does."""
        self.dt, self.tics_per_ms = dt, tics_per_ms
        self.catalog.set_resolution(dt)
        for name in self.catalog.names(of_synapses=True):
            synapse = self.catalog[name].defaults
            synapse["delay"] = self.ms(self.steps("a delay", synapse["delay"], rounds_up=True))
        if not self.is_on_grid((noise := self.catalog["noise_generator"].defaults)["dt"]):
            noise["dt"] = self.ms(10)

    def ms(self, step: int) -> float:
        """Return the time at which a step ends."""
        return Clock(self.dt).ms(step)

    def nests_ms(self, steps: Ints) -> Any:
        """Return the times of steps with NEST's last bits, on which a script's histograms depend."""
        return steps * self.tics_per_step * (1 / self.tics_per_ms)

    def steps(self, what: str, ms: Any, *, rounds_up: bool = False) -> Any:
        """Return the step of a time, or of each. A time within half a tic of the grid is on it."""
        steps = self._tics(ms) / self.tics_per_step
        is_off = np.isnan(steps) if rounds_up else (steps % 1 != 0) & ~(np.abs(steps) > NEVER / 2)
        if is_off.any():
            raise NESTErrors.BadProperty(
                f"{what} of {np.extract(is_off, ms)[0]} ms is no multiple of the resolution, {self.dt} ms"
            )
        return np.ceil(steps).astype(np.int64) if steps.ndim else math.ceil(steps)

    def is_on_grid(self, ms: Any) -> Any:
        """Tell whether a time, or each, lies within half a tic of the end of a step."""
        return self._tics(ms) % self.tics_per_step == 0

    def stamps(self, ms: Any) -> Ints:
        """Return the step in which each time lies, however shortly after its beginning."""
        ms, each = np.clip(ms, -NEVER * self.dt, NEVER * self.dt), self.tics_per_step
        before = np.trunc(ms * self.tics_per_ms) // each
        return np.asarray(before + (before * each * (1 / each) * (each / self.tics_per_ms) < ms), np.int64)

    def _tics(self, ms: Any) -> Any:
        return np.floor(np.clip(ms, -NEVER * self.dt, NEVER * self.dt) * self.tics_per_ms + 0.5)

    def active_span(self, device: dict[str, Any]) -> tuple[int, int]:
        """Return the steps of a device's `start` and `stop`, with its `origin` added."""
        times = [device["origin"], device["start"], device["stop"]]
        origin, start, stop = self.steps("an origin, a start or a stop", times).tolist()
        if stop < start:
            raise NESTErrors.BadProperty(
                f"a device stops at {times[2]} ms, before its start at {times[1]} ms"
            )
        return origin + start, origin + stop

    def nearest_steps(self, ms: Any) -> Any:
        """Round delays as NEST does."""
        return delay_steps(ms, self.dt, self.tics_per_ms)

    def delay_steps(self, ms: Any) -> Any:
        """Return delays in steps, and note that connections have them."""
        steps = self.nearest_steps(ms)
        if steps.size:
            self.note_delays(float(steps.min()), float(steps.max()))
        return steps.astype(np.int64)

    @contextmanager
    def connecting(self) -> Iterator[None]:
        """Forget the delays, the layers and the calls that are noted within a block, if it fails."""
        before = self._delays, dict(self.cached_layers), self.connects.copy()
        try:
            yield
        except BaseException:
            self._delays, self.cached_layers, self.connects = before
            raise

    def note_delays(self, least: float, most: float) -> None:
        """Note that connections have delays between these numbers of steps."""
        low, high = self.delay_limits or (self._delays if self.step and self._delays else (1, NEVER))
        if not low <= least <= most <= high:
            wrong = (most if low <= least else least) * self.dt
            allowed = (
                f"{low * self.dt:g} ms or more"
                if high == NEVER
                else f"{low * self.dt:g} to {high * self.dt:g} ms"
            )
            advice = "" if wrong else ". As in NEST none is 0, but ranvier.Model and ranvier.brian2 have that"
            raise NESTErrors.BadDelay(
                f"a delay comes to {wrong:g} ms, and this network takes {allowed}{advice}"
            )
        known = self._delays or (NEVER, 0)
        self._delays = min(known[0], int(least)), max(known[1], int(most))

    @property
    def wfr_interval(self) -> float:
        """The ms between two of NEST's exchanges for gap junctions and instantaneous rate connections."""
        return max(self.wfr_comm_interval, self.dt) if self.uses_wfr else self.dt

    @property
    def delay_extremes(self) -> tuple[int, int]:
        """NEST's `min_delay` and `max_delay`, in steps."""
        return self.delay_limits or self._delays or (1, 1)

    @property
    def slice_end(self) -> int:
        """The first multiple of `min_delay` from now on. By then the ranks have learnt all `delivered`."""
        return self.step + -self.step % self.delay_extremes[0]

    @property
    def delivered(self) -> int:
        """The last step whose spikes NEST would have delivered by now, and whose samples it would have taken.

        It works in slices of `min_delay`, and does that for each slice when the next one begins.
        """
        return max(self.step - 1, 0) // self.delay_extremes[0] * self.delay_extremes[0]
