"""NEST's kernel: its attributes, its one network, and the calls that take that forward."""

from __future__ import annotations

import os
import resource
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from enum import IntEnum
from typing import Any

import numpy as np

from ranvier._fronts import segments
from ranvier.errors import ModelError, RunError
from ranvier.nest._catalog import Role
from ranvier.nest._differences import Difference
from ranvier.nest._errors import NESTErrors, UnknownKey, Unsupported, UnsupportedNow, refuse, unknown
from ranvier.nest._limits import check_collectives
from ranvier.nest._network import Network
from ranvier.nest._outputs import NEST_VERSION, Files
from ranvier.nest._pairs import ARGUMENTS
from ranvier.nest._ranks import Ranks
from ranvier.nest._recorders import Recorders
from ranvier.nest._runner import Runner
from ranvier.simulation import Simulation


class VerbosityLevel(IntEnum):
    """How grave a `message` is."""

    ALL = 0
    DEBUG = 5
    STATUS = 7
    INFO = 10
    PROGRESS = 15
    DEPRECATED = 18
    WARNING = 20
    ERROR = 30
    FATAL = 40
    QUIET = 100


_SETTINGS: dict[str, Any] = {
    "overwrite_files": False,
    "print_time": False,
    "local_num_threads": 1,
}

# These only tune NEST's own speed and memory, or its waveform relaxation.
# They are kept, and do nothing.
_OF_NESTS_PERFORMANCE: dict[str, Any] = {
    "adaptive_spike_buffers": True,
    "adaptive_target_buffers": True,
    "buffer_size_spike_data": 2,
    "buffer_size_target_data": 2,
    "growth_factor_buffer_spike_data": 1.5,
    "growth_factor_buffer_target_data": 1.5,
    "keep_source_table": True,
    "max_buffer_size_spike_data": 8388608,
    "max_buffer_size_target_data": 16777216,
    "rng_type": "mt19937_64",
    "sort_connections_by_source": True,
    "spike_buffer_grow_extra": 0.5,
    "spike_buffer_shrink_limit": 0.2,
    "spike_buffer_shrink_spare": 0.1,
    "update_time_limit": np.inf,
    "use_compressed_spikes": True,
    "wfr_interpolation_order": 3,
    "wfr_max_iterations": 15,
    "wfr_tol": 0.0001,
}

_FEATURES = dict.fromkeys(
    ["have_boost", "have_mpi", "have_music", "have_libneurosim", "have_sionlib", "have_hdf5"], False
)

# The script is always one process, however many ranks its runs have.
_FACTS: dict[str, Any] = {
    "build_info": {"version": NEST_VERSION, "have_gsl": True, "have_threads": True, **_FEATURES},
    "connection_rules": tuple(ARGUMENTS),
    "dict_miss_is_error": True,
    "mpi_rank": 0,
    "num_processes": 1,
    "off_grid_spiking": False,
    "recording_backends": ("ascii", "memory", "screen"),
    "rng_types": ("mt19937_64",),
    "stimulation_backends": (),
}

_LARGER_WMAX = "give a larger Wmax"


class Kernel:
    """There is one in a process, since NEST's functions find it through their module.

    Attributes:
        folder: Where each segment gets a store. A segment lasts from one `ResetKernel` to the next.
        options: Those of `ranvier.run`. Like the folder, they outlast `ResetKernel`.
        runner: What simulates the network, from the first `Simulate` on.
    """

    runner: Runner | None = None

    def __init__(self) -> None:
        self.folder = segments.Folder(None)
        self.options: dict[str, Any] = {}
        self.verbosity = VerbosityLevel.INFO
        # The simulation whose processes the next segment takes over, and the process that has started them.
        self._idle: Simulation | None = None
        self._owner = os.getpid()
        self.reset()

    def reset(self) -> None:
        """Forget the network, and finish its run. If that fails, the next network gets new processes."""
        runner = self.runner
        self._forget()
        if runner and self._owner == os.getpid():
            self._idle = None
            self._idle = runner.ranks.finish()

    def _forget(self) -> None:
        self.network, self.runner, self.is_prepared = Network(), None, False
        self.recorders, self.settings = Recorders(self.network), _SETTINGS | _OF_NESTS_PERFORMANCE
        self.settings |= {it: os.environ.get(f"NEST_{it.upper()}", "") for it in ("data_path", "data_prefix")}
        self.seconds = dict.fromkeys(
            [
                "time_construction_create",
                "time_construction_connect",
                "time_communicate_prepare",
                "time_simulate",
            ],
            0.0,
        )
        # What the text files were last opened for. It is `None` if a recorder has been changed since.
        self.opened: object = None
        self._threads: int | None = None
        self._failure: BaseException | None = None

    def names(self) -> list[str]:
        """Return those of all attributes."""
        return sorted([*self.settings, *_FACTS, *self.seconds, *self._computed()])

    def get(self, name: str) -> Any:
        """Return an attribute."""
        for table in self.settings, _FACTS, self.seconds:
            if name in table:
                return table[name]
        if name not in (computed := self._computed()):
            raise UnknownKey(f"Ranvier lacks this: {unknown('attribute of the kernel', name, self.names())}")
        return computed[name]()

    def set(self, values: Mapping[str, Any]) -> None:
        """Set attributes, or none of them."""
        network, seed = self.network, values.get("rng_seed")
        before = (
            network.dt,
            network.tics_per_ms,
            network.delay_limits,
            network.uses_wfr,
            network.wfr_comm_interval,
            dict(self.settings),
            self.verbosity,
            self._threads,
        )
        models = (
            [*network.catalog.names(of_synapses=True), "noise_generator"] if "resolution" in values else []
        )
        defaults = {it: dict(network.catalog[it].defaults) for it in models}
        try:
            self._set({name: it for name, it in values.items() if name != "rng_seed"})
            if "rng_seed" in values:
                self._reseed(seed)
        except BaseException:
            (
                network.dt,
                network.tics_per_ms,
                network.delay_limits,
                network.uses_wfr,
                network.wfr_comm_interval,
                self.settings,
                self.verbosity,
                self._threads,
            ) = before
            for name, own in defaults.items():
                network.catalog[name].defaults = own
            raise

    def _set(self, values: Mapping[str, Any]) -> None:
        network, values = self.network, dict(values)
        if values.keys() & {"resolution", "tics_per_ms"}:
            self._set_grid(
                float(values.pop("resolution", network.dt)),
                float(values.pop("tics_per_ms", network.tics_per_ms)),
            )
        if values.keys() & {"min_delay", "max_delay"}:
            if not values.keys() >= {"min_delay", "max_delay"} or network.table.size or network.rules:
                raise NESTErrors.BadProperty(
                    "set min_delay and max_delay together, before anything is connected"
                )
            shortest, longest = values.pop("min_delay"), values.pop("max_delay")
            least, most = network.stamps([shortest, longest]).tolist()
            # This is NEST's arithmetic, in which seven steps of 0.1 ms are longer than 0.7 ms.
            least -= int(least * network.tics_per_step * (1 / network.tics_per_ms) > shortest)
            if not 1 <= least <= most:
                raise NESTErrors.BadDelay("min_delay must lie between the resolution and max_delay")
            network.delay_limits = least, most
        for name, value in values.items():
            if name == "verbosity":
                self.verbosity = VerbosityLevel(value)
            elif name in ("local_num_threads", "total_num_virtual_procs"):
                self._threads = self.settings["local_num_threads"] = int(value)
            elif name == "use_wfr":
                if bool(value) != network.uses_wfr and network.nodes.count:
                    raise NESTErrors.KernelException("set use_wfr before anything is created")
                network.uses_wfr = bool(value)
            elif name == "wfr_comm_interval":
                network.wfr_comm_interval = float(value)
            elif name in self.settings:
                self.settings[name] = os.fspath(value) if name == "data_path" else value
            elif name == "biological_time" and value != self.get(name):
                refuse("setting biological_time", "move the origin of the devices, or call ResetKernel")
            elif value != self.get(name):
                raise ValueError(f"the kernel's {name} is {self.get(name)}, and cannot be set")

    def prepare(self) -> None:
        """Begin a series of calls of `run`."""
        if self.is_prepared:
            raise NESTErrors.KernelException("Prepare was called already; call Run, and in the end Cleanup")
        files = Files(*(self.get(it) for it in Files._fields))
        if self.opened != (files, self.network.nodes.count) or (
            files.overwrite_files and self.recorders.writers
        ):
            self.recorders.open(files)
        self.opened, self.is_prepared = (files, self.network.nodes.count), True
        self.network.prepared_at, self.network.threads = self.network.step, files.total_num_virtual_procs
        self.network.note_sorted()

    def run(self, ms: float) -> None:
        """Simulate so many more ms."""
        network = self.network
        if not self.is_prepared:
            raise NESTErrors.KernelException("Run needs Prepare before it; call that, or Simulate")
        if (steps := network.steps("a simulation time", ms)) < 0:
            raise NESTErrors.BadParameter("a simulation time cannot be negative")
        if not steps:
            return
        check_collectives(network)
        if self.runner and not self._failure:
            self.runner.limits.check_changes()
        network.run_starts.append(network.step)
        with self.timing("time_simulate"), self.running() as runner:
            try:
                runner.simulate(network.step + steps)
            except UnsupportedNow as error:
                raise Unsupported(error.message) from error
            for node in self.recorders.writers:
                runner.update_recorder(node)
        if (
            network.step == steps
            and self.folder.count == 1
            and self.options.get("overwrite")
            and (store := self.folder.store(0))
        ):
            segments.retire_all_but(store)

    @contextmanager
    def running(self) -> Iterator[Runner]:
        """Give the runner. As in NEST, a simulation that has failed cannot go on."""
        if self._failure:
            raise NESTErrors.KernelException("the simulation has failed; call ResetKernel") from self._failure
        self.runner = self.runner or self._new_runner()
        try:
            yield self.runner
        except UnsupportedNow:
            raise
        except BaseException as error:
            self._failure = error
            if isinstance(error, ModelError):
                raise NESTErrors.BadProperty(error.message) from None
            if isinstance(error, RunError) and error.message.endswith(_LARGER_WMAX):
                # Only a stdp_pl_synapse_hom runs away, and in NEST that has no Wmax.
                raise RunError(error.message.replace(_LARGER_WMAX, "begin with heavier ones")) from None
            raise

    @contextmanager
    def timing(self, name: str) -> Iterator[None]:
        """Add the time of a block to one of the kernel's stopwatches."""
        start = time.perf_counter()
        yield
        self.seconds[name] += time.perf_counter() - start

    def count_connections(self, model: str | None = None) -> int:
        """Return the number of all connections, or of those of one synapse model."""
        table, rules = self.network.table, [it for it in self.network.rules if it.rows is None]
        is_counted = np.array([model in (None, it.model) for it in table.kinds], bool)[table.kind]
        listed = is_counted.sum()
        if copies := self.settings["local_num_threads"] - 1:
            # NEST has a volume_transmitter, and the connections to it, on each thread.
            listed += copies * np.sum(self.network.nodes.roles(table.target[is_counted]) == Role.TRANSMITTER)
        rules = [it for it in rules if model in (None, it.kind.model)]
        self.network.has_shown_draws |= any(it.is_random and it.count != it.expected for it in rules)
        return int(listed) + sum(it.count for it in rules)

    def _new_runner(self) -> Runner:
        network = self.network
        if self._owner != os.getpid():
            # The script has forked, and the processes are its parent's.
            self._idle, self._owner = None, os.getpid()
        store = self.folder.next_store()
        return Runner(network, self.recorders, Ranks(network.dt, store, self._run_options(), self._idle))

    def _run_options(self) -> dict[str, Any]:
        options = {"progress": self.settings["print_time"], **self.network.seeds}
        if "ranks" not in self.options:
            options["threads"] = self._threads and min(self._threads, len(os.sched_getaffinity(0)))
        return options | self.options

    def _computed(self) -> dict[str, Callable[[], Any]]:
        network = self.network
        return {
            "biological_time": lambda: network.ms(network.step),
            "local_spike_counter": self._count_spikes,
            "max_delay": lambda: self._delay_extreme(1),
            "memory_size": lambda: resource.getrusage(resource.RUSAGE_SELF).ru_maxrss,
            "min_delay": lambda: self._delay_extreme(0),
            "ms_per_tic": lambda: 1 / network.tics_per_ms,
            "network_size": lambda: network.nodes.count,
            "node_models": lambda: network.catalog.names(of_synapses=False),
            "num_connections": self.count_connections,
            "prepared": lambda: self.is_prepared,
            "resolution": lambda: network.dt,
            "rng_seed": lambda: network.rng_seed,
            "synapse_models": lambda: network.catalog.names(of_synapses=True),
            "tics_per_ms": lambda: network.tics_per_ms,
            "tics_per_step": lambda: network.tics_per_step,
            "total_num_virtual_procs": lambda: self.settings["local_num_threads"],
            "use_wfr": lambda: network.uses_wfr,
            "verbosity": lambda: self.verbosity,
            "wfr_comm_interval": lambda: network.wfr_interval,
        }

    def _delay_extreme(self, which: int) -> float:
        if self.network.are_delays_estimated and not self.network.delay_limits:
            Difference.ESTIMATED_DELAYS.report()
        return self.network.ms(self.network.delay_extremes[which])

    def _count_spikes(self) -> int:
        """Return those of all neurons in the last `Run`."""
        if not self.runner:
            return 0
        with self.running() as runner:
            return runner.count_spikes()

    def _set_grid(self, dt: float, tics_per_ms: float) -> None:
        network = self.network
        if (dt, tics_per_ms) == (network.dt, network.tics_per_ms):
            return
        if network.nodes.count or network.step:
            raise NESTErrors.KernelException("set the resolution before anything is created or simulated")
        if round(dt * tics_per_ms) < 1 or abs(dt * tics_per_ms - round(dt * tics_per_ms)) > 1e-6:
            raise NESTErrors.KernelException(
                f"a resolution of {dt} ms is no whole number of tics; raise tics_per_ms"
            )
        limits = {it: self.get(it) for it in ("min_delay", "max_delay") if network.delay_limits}
        network.set_grid(dt, tics_per_ms)
        self.set(limits)

    def _reseed(self, seed: Any) -> None:
        if not (0 < seed < 2**32 and seed == int(seed)):
            raise NESTErrors.BadProperty(
                f"rng_seed must be a whole number from 1 to 2^32 - 1, and not {seed}"
            )
        if self.network.has_run:
            refuse(
                "a new rng_seed after Simulate", "set it before, also between Connect and the first Simulate"
            )
        self.network.reseed(int(seed))


kernel = Kernel()
