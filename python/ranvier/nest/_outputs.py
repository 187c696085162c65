"""Where one recorder puts its events: in memory, in NEST's text files, or on the screen."""

from __future__ import annotations

from bisect import bisect_left
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ranvier import _native
from ranvier._saving import own_links_only
from ranvier.nest._arrays import Ints
from ranvier.nest._catalog import Role
from ranvier.nest._differences import warn
from ranvier.nest._errors import NESTErrors, refuse
from ranvier.nest._network import Network

NEST_VERSION = "3.10.0"
"""The release of NEST whose interface this is."""

# The text of so many events is made at a time.
_LINES_AT_ONCE = 2_000_000


class Files(NamedTuple):
    """What the kernel says about text files. As in NEST, a recorder has one for each virtual process."""

    data_path: str
    data_prefix: str
    overwrite_files: bool
    total_num_virtual_procs: int


class Output:
    """The events of the recorder with the id `node`.

    Attributes:
        count: Its `n_events`.
        paths: Its text files, once they exist.
    """

    def __init__(self, network: Network, node: int) -> None:
        self._network, self._node, self._block = network, node, network.nodes.block_of(node)
        self.count, self.paths = 0, list[str]()
        self._places: list[Path] = []
        self._has_lines = False
        self._pieces: list[tuple[NDArray[Any], ...]] = []
        # The senders and the steps of spikes that have yet to be put into NEST's order.
        self._held: list[tuple[NDArray[Any], ...]] = []

    @property
    def device(self) -> dict[str, Any]:
        """The recorder's properties."""
        return self._block.status(self._node - self._block.first)

    @property
    def columns(self) -> list[str]:
        """What an event has beside its sender and its time."""
        device = self.device
        return (
            ["weights", "targets", "receptors"]
            if "targets" in device
            else list(device.get("record_from", []))
        )

    def open(self, files: Files) -> None:
        """Make its text files, if it writes any. With `overwrite_files` they begin anew, as NEST's do."""
        device = self.device
        if device["record_to"] not in ("memory", "ascii", "screen", ""):
            refuse(f'record_to="{device["record_to"]}"', 'give "memory" or "ascii", or a store to nest.setup')
        if device["record_to"] != "ascii":
            return
        if self.paths == (paths := self.filenames(files)):
            if not (files.overwrite_files and self._has_lines):
                return
            warn(
                "as in NEST, each Simulate begins a recorder's files anew, and their events so far are lost; "
                "to keep those, call Run between Prepare and Cleanup"
            )
        times = ["time_step", "time_offset"] if device["time_in_steps"] else ["time_ms"]
        version = f"{NEST_VERSION} (Ranvier {_native.VERSION})"
        comments = f"# NEST version: {version}\n# RecordingBackendASCII version: 2\n"
        try:
            for path in paths:
                with open(path, "w" if files.overwrite_files else "x", opener=own_links_only) as file:
                    file.write(comments + "\t".join(["sender", *times, *self.columns]) + "\n")
        except OSError as error:
            advice = "; set overwrite_files, or another label" if isinstance(error, FileExistsError) else ""
            raise NESTErrors.IOError(f"{error}{advice}") from None
        self.paths, self._places, self._has_lines = paths, [Path(it).absolute() for it in paths], False

    def filenames(self, files: Files) -> list[str]:
        """Return the names that NEST gives to its files."""
        device, count = self.device, files.total_num_virtual_procs
        folder = files.data_path and f"{files.data_path.removesuffix('/')}/"
        stem = f"{folder}{files.data_prefix}{device['label'] or self._block.model.name}"
        node = str(self._node).zfill(len(str(self._network.nodes.count)))
        return [
            f"{stem}-{node}-{str(it).zfill(len(str(count)))}.{device['file_extension']}"
            for it in range(count)
        ]

    def add(self, senders: Ints, steps: Ints, *values: NDArray[Any]) -> None:
        """Take those of these events that lie between the recorder's start and stop."""
        device, events = self.device, (senders, steps, *values)
        start, stop = self._network.active_span(device)
        if not (is_active := (start < steps) & (steps <= stop)).all():
            events = tuple(it[is_active] for it in events)
        self.count += len(events[0])
        if self._block.model.role == Role.SPIKE_RECORDER:
            self._held.append(events)
        else:
            self._put(*events)

    def release(self, through: int) -> None:
        """Put out the spikes through a step, which ends a slice of `min_delay` or a `Run`.

        NEST takes one node after the other through each such stretch, and records its spikes at once.
        """
        if not self._held:
            return
        network, (senders, steps) = self._network, map(np.concatenate, zip(*self._held, strict=True))
        is_due = steps <= through
        self._held = [] if is_due.all() else [(senders[~is_due], steps[~is_due])]
        senders, steps = senders[is_due], steps[is_due]
        starts = network.run_starts[max(bisect_left(network.run_starts, steps.min(initial=through)) - 1, 0) :]
        stretches = (steps - 1) // network.delay_extremes[0] + np.searchsorted(starts, steps)
        order = np.lexsort((steps, senders, stretches))
        self._put(senders[order], steps[order])

    def _put(self, *events: NDArray[Any]) -> None:
        device = self.device
        if device["record_to"] == "memory":
            self._pieces.append(events)
        elif device["record_to"]:
            for first in range(0, len(events[0]), _LINES_AT_ONCE):
                self._write(device, *(it[first : first + _LINES_AT_ONCE] for it in events))

    def clear(self) -> None:
        """Forget the events in memory, and count from 0."""
        self.count, self._pieces, self._held = 0, [], []

    def events(self) -> dict[str, NDArray[Any]]:
        """Return those in memory."""
        nothing = np.empty(0, np.int64), np.empty(0, np.int64), *(np.empty(0) for _ in self.columns)
        if len(self._pieces) > 1:
            self._pieces = [tuple(map(np.concatenate, zip(*self._pieces, strict=True)))]
        events = (self._pieces or [nothing])[0]
        # NEST gives those of one thread after the other.
        order = (
            np.argsort(self._threads_of(events), kind="stable") if self._network.threads > 1 else slice(None)
        )
        senders, steps, *values = (np.array(it[order]) for it in events)
        times: dict[str, NDArray[Any]] = {"times": steps, "offsets": np.zeros(len(steps))}
        if not self.device["time_in_steps"]:
            times = {"times": self._network.nests_ms(steps)}
        return dict(
            sorted({"senders": senders, **times, **dict(zip(self.columns, values, strict=True))}.items())
        )

    def _threads_of(self, events: tuple[NDArray[Any], ...]) -> Ints:
        """Return the thread on which NEST records each event: that of its neuron, or else of the recorder."""
        nodes = events[3] if self._block.model.role == Role.WEIGHT_RECORDER else events[0]
        return np.asarray(
            np.where(self._network.nodes.are_devices(nodes), self._node, nodes) % self._network.threads
        )

    def _write(self, device: dict[str, Any], senders: Ints, steps: Ints, *values: NDArray[Any]) -> None:
        times = [steps, np.zeros(len(steps))] if device["time_in_steps"] else [steps * self._network.dt]
        columns = [
            (np.asarray(it, np.float64), device["precision"] * (it.dtype.kind == "f"))
            for it in (*times, *values)
        ]
        if device["record_to"] == "screen":
            return print(_native.event_lines(senders, columns, 1)[0].decode(), end="")
        threads = self._threads_of((senders, steps, *values))
        for thread, path in enumerate(self._places):
            at = threads == thread
            [text] = _native.event_lines(senders[at], [(it[at], decimals) for it, decimals in columns], 1)
            with open(path, "ab", opener=own_links_only) as file:
                file.write(text)
        self._has_lines = True
        return None
