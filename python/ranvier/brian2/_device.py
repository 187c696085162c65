"""The device, which Brian calls through its own interface for devices."""

from __future__ import annotations

import os
import sys
from collections.abc import Callable
from functools import partial
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np
from brian2 import (
    Clock,
    Network,
    Synapses,
    check_units,
    get_device,
    have_same_dimensions,
    ms,
    second,
    set_device,
)
from brian2.codegen.runtime.numpy_rt import NumpyCodeObject
from brian2.core.namespace import get_local_namespace
from brian2.core.variables import VariableView
from brian2.devices.device import Device, RuntimeDevice
from brian2.equations.unitcheck import check_units_statements
from brian2.synapses.synapses import SynapticPathway
from brian2.utils.stringtools import get_identifiers

import ranvier.launch as launch
from ranvier._fronts import segments
from ranvier.brian2._code import TEMPLATES_OF_STEPS, Code
from ranvier.brian2._errors import refusal
from ranvier.brian2._in_flight import Queue, fill
from ranvier.brian2._random import NUMBERS
from ranvier.brian2._rules import Rule, pairs_of, values_of_string
from ranvier.brian2._running import NetworkRun
from ranvier.brian2._stores import Stores
from ranvier.brian2._translation import Translation
from ranvier.brian2._wiring import fit_delays
from ranvier.brian2._workers import worker_id
from ranvier.errors import DifferentRunError, UsageError
from ranvier.reading import Run
from ranvier.simulation import Simulation

# The options of Brian's C++ mode that are only about compiling and about what the program prints.
_OF_COMPILING = {
    *("directory", "results_directory", "compile", "run", "debug", "clean", "with_output", "profile"),
    *("additional_source_files", "direct_call", "run_args"),
}


class RanvierDevice(RuntimeDevice):
    """Simulates each `run` on Ranvier. Brian itself keeps the arrays, and sets and reads them with NumPy.

    `set_device("ranvier", ...)` takes `out` and the options of `Simulation`. Each `run` gets a
    store of its own below `out`.

    Attributes:
        on_access: Is told of each array that the script asks for while a run stands still.
        command_options: Those of `python -m ranvier.brian2`, which hold whatever the script gives.
        stores: Names the store of each simulation.
    """

    def __init__(self) -> None:
        super().__init__()
        self.on_access: Callable[[Any], None] | None = None
        # For each array of a `Synapses` object that follows a rule, that rule.
        self._rules: WeakKeyDictionary[Any, Rule] = WeakKeyDictionary()
        self._simulation: Simulation | None = None
        self._simulation_key: object = None
        self.build_options: dict[str, Any] = {}
        self.command_options: dict[str, Any] = {}
        self.stores, self._keeps_options = Stores(), False
        self._misleading_name: str | None = None
        self._run: NetworkRun | None = None

    def activate(self, build_on_run: bool | None = None, **options: Any) -> None:
        """Take the options of `set_device`. Each `run` is simulated at once, whatever `build_on_run` is.

        `device.activate()`, and any activation after `reinit`, keeps the options that it does not name.
        """
        if NUMBERS.is_apart:
            self.build(options.get("run", True), options.get("run_args"))
            options = {name: it for name, it in options.items() if name not in _OF_COMPILING}
        for name in sorted(options.keys() & {"start_from", "change_at"}):
            raise refusal(None, f"{name} would replace the state of Brian's objects", "use store and restore")
        if "directory" in options:
            raise UsageError("no code is compiled, so there is no directory; to keep the results, give `out`")
        seed = options.pop("seed", None)
        kept = self.build_options if self._keeps_options or build_on_run is None else {}
        options = kept | options | self.command_options
        launch._sorted_out(self._of_simulation(options), options.get("out"))
        super().activate(build_on_run is not False, **options)
        self._keeps_options = False
        if seed is not None:
            self.seed(seed)

    def reinit(self) -> None:
        """Prepare for another simulation. A script for the C++ mode gets other noise, and the default dt."""
        self._keeps_options = True
        if NUMBERS.is_apart and get_device() is self:
            NUMBERS.begin_program()
            self.defaultclock = Clock(dt=0.1 * ms, name="defaultclock")

    def seed(self, seed: int | None = None) -> None:
        """Stand in for Brian's `seed`."""
        NUMBERS.seed(seed)

    def get_random_state(self) -> Any:
        """Return what `store` keeps of the random numbers."""
        with NUMBERS.in_numpy():
            return super().get_random_state()

    def set_random_state(self, state: Any) -> None:
        """Bring that back."""
        with NUMBERS.in_numpy():
            super().set_random_state(state)

    @property
    def results(self) -> Run:
        """The store of the last `run`, as Ranvier reads it."""
        if self._simulation is None:
            raise UsageError("nothing has been simulated yet; call `run` first")
        if name := self._misleading_name:
            raise UsageError(
                f"the store numbers groups without a name anew, and its {name} is not the script's; "
                "give each group a `name`"
            )
        if self._run:
            self._run.catch_up()
        return self._simulation.results

    @property
    def is_spread(self) -> bool:
        """Whether several machines take part."""
        return bool(self.build_options.get("machines", 1) > 1)

    @property
    def keeps_results(self) -> bool:
        """Whether the script has given `out`."""
        return bool(self.build_options.get("out"))

    def close(self) -> None:
        """End the processes, which otherwise stay for the next `run`."""
        simulation, self._simulation = self._simulation, None
        if simulation:
            simulation.close()

    def build(self, run: bool = True, run_args: object = None, **_: object) -> None:
        """Do nothing, since each `run` has been simulated. The other arguments are about compiling C++."""
        if run_args or not run:
            self.run()

    def run(self, *_: object, **__: object) -> None:
        """Refuse to run a compiled network again."""
        raise refusal(
            None, "there is no compiled program to run", "call store, and then restore and run each time"
        )

    def insert_code(self, *_: object) -> None:
        """Refuse C++."""
        raise refusal(None, "no C++ is compiled, so none can be inserted", "use a network_operation")

    @check_units(duration=second, report_period=second)  # type: ignore[untyped-decorator]
    def network_run(
        self,
        network: Any,
        duration: Any,
        report: Any = None,
        report_period: Any = 10 * second,
        namespace: Any = None,
        profile: bool | None = None,
        level: int = 0,
    ) -> None:
        """Stand in for `Network.run`."""
        if profile:
            fix = "leave out `profile`, and read get_device().results.timing()"
            raise refusal(None, "the code of all objects runs as one, so it cannot be timed apart", fix)
        self._refuse_during_a_run("run")
        run = self._run = NetworkRun(self, network, duration, report, report_period)
        try:
            run.run(get_local_namespace(level + 3) if namespace is None else namespace)
        except DifferentRunError:
            raise self.stores.refusal() from None
        finally:
            self._run = None
            # Another worker may be waiting for this store, to take the same run from it.
            if self._simulation and self.keeps_results and worker_id():
                self._simulation.close()
                self._simulation_key = None
        self._last_run_time, self._last_run_completed_fraction = run.wall_s, run.completed

    def network_store(self, network: Any, *arguments: Any, **named: Any) -> None:
        """Stand in for `Network.store`, which a `network_operation` may call."""
        if self._run:
            self._run.catch_up()
        # The state has the list of all synapses, and so the queues' fingerprints have to be of that.
        for synapses in (it for it in network.sorted_objects if isinstance(it, Synapses)):
            self._bring_up_to_date(synapses.variables["N"])
        Network.store.original_function(network, *arguments, **named)

    def network_restore(self, network: Any, *arguments: Any, **named: Any) -> None:
        """Stand in for `Network.restore`."""
        self._refuse_during_a_run("restore")
        Network.restore.original_function(network, *arguments, **named)
        for pathway in (it for it in network.sorted_objects if isinstance(it, SynapticPathway)):
            fit_delays(pathway)

    def moved_earlier(self) -> list[str] | None:
        """Return the objects that the next run has to move, or `None` if it takes Brian's order.

        In a worker, Brian's names depend on the tasks that it has had, and a seeded task has to repeat.
        With `overwrite`, the store may be another script's, whose order means nothing.
        """
        if worker_id():
            return []
        out = self.build_options.get("out")
        return self.stores.moved_in_next(out) if out and not self.build_options.get("overwrite") else None

    def new_trial(self) -> int:
        """Draw the key for the noise of a run."""
        return NUMBERS.trial(self._of_simulation(self.build_options).get("trial", 0))

    def simulate(self, translation: Translation, trial: int) -> Simulation:
        """Begin the simulation of a model, on the processes of the last one if the options are the same."""
        options, model = self._of_simulation(self.build_options), translation.model
        if (key := (os.getpid(), options.copy())) != self._simulation_key:
            self._simulation, self._simulation_key = None, key
        options |= {"trial": trial, "progress": False}
        is_steered = bool(translation.timeline.schedule.scripted)
        store = self.stores.next(self.build_options.get("out"), model, options, is_steered=is_steered)
        renamed = (it.group.name for it in translation.populations.values() if it.name != it.group.name)
        self._misleading_name = next((it for it in renamed if it in model.populations), None)
        earlier, self._simulation = self._simulation, None
        self._simulation = segments.begin(model, store, options, earlier)
        return self._simulation

    def synapses_connect(
        self,
        synapses: Any,
        condition: Any = None,
        i: Any = None,
        j: Any = None,
        p: Any = 1.0,
        n: Any = 1,
        skip_if_invalid: bool = False,
        namespace: Any = None,
        level: int = 0,
    ) -> None:
        """Stand in for `Synapses.connect`."""
        self._refuse_during_a_run("connect")
        arguments = {"condition": condition, "i": i, "j": j, "p": p, "n": n}
        namespace = get_local_namespace(level + 2) if namespace is None else namespace
        # Synapses may also have come from `restore`.
        is_first = not (synapses._connect_called or len(synapses))
        pairs = pairs_of(synapses, arguments, namespace) if is_first else None
        if pairs is None:
            connect = Synapses.connect.original_function
            connect(synapses, **arguments, skip_if_invalid=skip_if_invalid, namespace=namespace)
            return
        synapses._connect_called, rule = True, Rule(synapses, pairs)
        self._rules |= dict.fromkeys(rule.arrays, rule)

    def rule_of(self, synapses: Any) -> Rule | None:
        """Return the rule of a `Synapses` object, if it has one."""
        return self._rules.get(synapses.variables["N"])

    def variableview_set_with_index_array(self, view: Any, item: Any, value: Any, check_units: bool) -> None:
        """Stand in for setting values. One for all synapses of a rule does not need their list."""
        is_for_all = isinstance(item, slice) and item == slice(None) and np.ndim(value) == 0
        fits = not check_units or have_same_dimensions(value, view.variable.dim)
        if is_for_all and fits and (rule := self._unlisted_rule(view.variable)):
            rule.give(view.variable, float(value))
            return
        VariableView.set_with_index_array.original_function(view, item, value, check_units)

    def variableview_set_with_expression_conditional(
        self, view: Any, condition: str, code: str, run_namespace: Any, check_units: bool = True
    ) -> None:
        """The same for a string, which may also amount to a distribution."""
        if condition == "True" and (rule := self._unlisted_rule(view.variable)):
            variables = view.group.resolve_all(get_identifiers(code), run_namespace)
            if (values := values_of_string(code, variables, view.variable, view.group)) is not None:
                if check_units:
                    check_units_statements(f"{view.name} = {code}", variables | {view.name: view.variable})
                rule.give(view.variable, values)
                return
        setter = VariableView.set_with_expression_conditional.original_function
        setter(view, condition, code, run_namespace, check_units)

    def get_value(self, var: Any, access_data: bool = True) -> Any:
        """Return an array, once it is up to date."""
        self._bring_up_to_date(var)
        return super().get_value(var, access_data)

    def fill_with_array(self, var: Any, arr: Any) -> None:
        """Set all of an array."""
        self._bring_up_to_date(var)
        super().fill_with_array(var, arr)

    def resize(self, var: Any, new_size: Any) -> None:
        """Change the length of an array."""
        self._bring_up_to_date(var)
        super().resize(var, new_size)

    def is_viewed(self, array: Any) -> bool:
        """Tell whether the script holds an array's memory, and so could use it without asking the device."""
        # Each count includes the argument of `getrefcount`, and the reference of the device or of Brian.
        if not array.dynamic:
            return sys.getrefcount(self.arrays[array]) > 2
        growing = self.arrays[array]
        return sys.getrefcount(growing.data) > 2 or sys.getrefcount(growing._data) > 3

    def spike_queue(self, source_start: int, source_end: int) -> Queue:
        """Return what keeps a pathway's spikes between runs."""
        return Queue(source_start, source_end)

    def code_object_class(self, codeobj_class: Any = None, fallback_pref: str = "") -> Any:
        """Choose NumPy for all that Brian computes itself, since that needs no compiler."""
        return NumpyCodeObject

    def code_object(self, **arguments: Any) -> Any:
        """Keep the code of a step for its translation. Brian compiles any other."""
        compile_for_numpy = partial(self._compiled, arguments)
        is_of_step = arguments["template_name"] in TEMPLATES_OF_STEPS
        return Code(arguments, compile_for_numpy) if is_of_step else compile_for_numpy()

    def _compiled(self, arguments: dict[str, Any]) -> Any:
        code = super().code_object(**arguments)
        return _WithNumbersApart(code) if NUMBERS.is_apart else code

    def _refuse_during_a_run(self, call: str) -> None:
        if self._run:
            raise refusal(None, f"{call} is called during a run", "call it between two runs")

    def _unlisted_rule(self, array: Any) -> Rule | None:
        rule = self._rules.get(array)
        return rule if rule and not rule.is_listed and not self.on_access else None

    def _bring_up_to_date(self, array: Any) -> None:
        on_access = self.on_access
        if (rule := self._rules.get(array)) and not rule.is_listed:
            try:
                self.on_access = None
                fill(rule)
            finally:
                self.on_access = on_access
        if on_access:
            on_access(array)

    @staticmethod
    def _of_simulation(options: dict[str, Any]) -> Any:
        return {name: it for name, it in options.items() if name != "out"}


class StandIn(Device):
    """Takes the place of one of Brian's devices, and chooses Ranvier's when a script asks for that.

    Args:
        is_cpp: Whether it stands for the C++ mode.
    """

    def __init__(self, *, is_cpp: bool) -> None:
        super().__init__()
        self._is_cpp = is_cpp

    def activate(self, build_on_run: bool = True, **options: Any) -> None:
        """Switch to Ranvier."""
        NUMBERS.is_apart = self._is_cpp
        set_device("ranvier", build_on_run, **(options if self._is_cpp else {}))


class _WithNumbersApart:
    """One of Brian's code objects, which leaves the script's random numbers alone when it is called."""

    def __init__(self, code: Any) -> None:
        self._code = code

    def __call__(self, **arguments: Any) -> Any:
        with NUMBERS.in_numpy():
            return self._code(**arguments)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._code, name)
