"""The work of a step of Brian, as a list of tasks that each run in one place: in neurons, or in synapses."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass
from enum import Enum, auto
from typing import Any

from brian2 import BrianObject, EventMonitor, PopulationRateMonitor, StateMonitor, Synapses
from brian2.synapses.synapses import SynapticPathway

from ranvier.brian2._code import OWN, SOURCE, TARGET, Code, group_at, whole_group
from ranvier.brian2._errors import refusal
from ranvier.brian2._names import name_in_model
from ranvier.brian2._pathways import parts_of


class Kind(Enum):
    """What a task does, and where."""

    SCRIPTED = auto()
    """Runs in the script's process while the engine stands still, as a `network_operation` does."""

    STATEMENTS = auto()
    """Changes a population's variables: a state updater, a reset, a `run_regularly` or a `PoissonInput`."""
    THRESHOLD = auto()
    """Tests the condition of an event."""
    FIRING = auto()
    """Fires the spikes of a threshold or of a generator."""
    MONITOR = auto()
    """Records a population."""

    STATIC = auto()
    """Those statements of a pathway that a receptor of the neurons at one `end` can run."""
    LEARNING = auto()
    """The others, which a synapse model runs at a spike."""
    PASS = auto()
    """Statements that a synapse model runs for all its synapses at the ticks of a clock."""
    SUM = auto()
    """A `(summed)` variable of a synapse model."""
    TRACE = auto()
    """A monitor of a synapse model's variables, which the engine records as they are."""
    PROBE = auto()
    """Any other monitor of a synapse model. A pass copies the values, and the engine records the copies."""

    ARRIVAL = auto()
    """Tells unfolded synapses of a spike. `_unfolding.py` explains those."""
    ADDITION = auto()
    """Adds to the neurons at one `end` what unfolded synapses have worked out at a spike."""
    GATHER = auto()
    """Sums their terms of a `(summed)` variable."""


@dataclass(eq=False)
class Task:
    """A part of the work of one of Brian's objects. Any attribute that it lacks is that object's.

    Attributes:
        host: The whole group or the `Synapses` object in which it runs.
        codeobj: Its statements.
        end: Which neurons of a synapse it changes.
        follows: The task that hands it a spike, or the terms of a sum.
        variable: The name of the array that it gathers or adds to.
        statement: For an addition, the place of its statement in the code.
        phase: Its place among the engine's steps. See `_phases.py`.
        is_late: Whether it is a static pathway that takes its spikes after the phase of delivery.
        streams: Those of its random numbers, and of those that its neurons share. See `_streams.py`.
    """

    runner: Any
    kind: Kind
    host: Any = None
    codeobj: Any = None
    end: str = OWN
    follows: Task | None = None
    variable: str = ""
    statement: int = 0
    phase: int = 0
    is_late: bool = False
    streams: tuple[range, range] = range(0), range(0)

    def __getattr__(self, name: str) -> Any:
        return getattr(self.runner, name)


class Relay:
    """A group that fires whenever another has an event that is not a spike, since only spikes travel."""

    def __init__(self, group: Any, event: str) -> None:
        self.name, self.variables, self._size = f"{group.name}_{event}_relay", group.variables, len(group)
        self._origin, self._name_in_model = group._origin, f"{name_in_model(group)}_{event}_relay"

    def __len__(self) -> int:
        return self._size


DELIVERIES = Kind.STATIC, Kind.LEARNING, Kind.ARRIVAL
"""The kinds of tasks to which the engine delivers spikes."""

OF_SYNAPSE_MODELS = Kind.LEARNING, Kind.PASS, Kind.SUM, Kind.PROBE
"""The kinds whose statements are part of a synapse model."""


def has_code(it: Any) -> bool:
    """Tell whether one of Brian's objects has statements for each step."""
    return isinstance(vars(it).get("codeobj"), Code)


def is_scripted(it: Any) -> bool:
    """Tell whether an object has to run in the script's process, whatever else the network has."""
    if not has_code(it):
        return type(it).run is not BrianObject.run
    code = it.codeobj
    owners = (code.variables[name].owner for name in code.read)
    reads_monitor = any(isinstance(it, EventMonitor | PopulationRateMonitor | StateMonitor) for it in owners)
    if code.template in ("stateupdate", "reset", "statemonitor", "summed_variable"):
        if code.needs_numpy or reads_monitor:
            return True
    elif reads_monitor:
        raise refusal(it, "it reads a monitor", "count the spikes in a variable, by the reset")
    is_of_synapses = code.template == "stateupdate" and isinstance(it.group, Synapses)
    return is_of_synapses and any(code.indices[name] != OWN for name in code.written)


def synapses_of(it: Any) -> Any:
    """Return the `Synapses` object for whose synapses an object's code runs, if there is one."""
    if isinstance(it, SynapticPathway):
        return it.synapses
    subject = it.source if isinstance(it, StateMonitor) else vars(it).get("group")
    return subject if isinstance(subject, Synapses) else None


def firing_group(it: Any) -> Any:
    """Return the whole group or the relay whose spikes stand for the events of a pathway or a threshold."""
    group = whole_group(it.source if it.codeobj.template == "synapses" else it.group)
    return group if it.event == "spike" else Relay(group, it.event)


def event_space(task: Task) -> Any:
    """Return the array in which Brian lists the events that a task fires, or needs."""
    return task.host.variables[f"_{getattr(task.runner, 'event', 'spike')}space"]


def tasks_of(it: Any, written: set[Any], *, is_unfolded: bool) -> Iterator[Task]:
    """Yield the tasks of an object whose code the engine runs.

    Args:
        it: The object.
        written: The arrays that change in the course of the run.
        is_unfolded: Whether its synapses are a population.
    """
    code, synapses = it.codeobj, synapses_of(it)
    match code.template:
        case "synapses":
            yield from _of_pathway(it, written, is_unfolded=is_unfolded)
        case "summed_variable":
            end = code.indices[it.target_varname]
            if is_unfolded:
                yield (terms := Task(it, Kind.STATEMENTS, synapses, code))
                yield Task(it, Kind.GATHER, group_at(synapses, end), code, end, terms, it.target_varname)
            else:
                yield Task(it, Kind.SUM, synapses, code, end, variable=it.target_varname)
        case "stateupdate" if synapses is not None:
            yield Task(it, Kind.STATEMENTS if is_unfolded else Kind.PASS, synapses, code)
        case "stateupdate" | "reset":
            group = whole_group(it.group)
            for name in (name for name in code.written if code.is_linked(name, group)):
                if name == "not_refractory":
                    raise code.mixed_up_refractoriness()
                raise refusal(it, f"it sets the linked variable {name}", "set it in the group that owns it")
            yield Task(it, Kind.STATEMENTS, group, code)
        case "threshold":
            yield Task(it, Kind.THRESHOLD, it.group, code)
            yield Task(it, Kind.FIRING, firing_group(it), code)
        case "spikegenerator":
            yield Task(it, Kind.FIRING, it, code)
        case "statemonitor" if synapses is not None and not is_unfolded:
            own = synapses._registered_variables
            is_plain = all(synapses.variables[name] in own for name in it.record_variables)
            yield Task(it, Kind.TRACE if is_plain else Kind.PROBE, synapses, code)
        case _:
            yield Task(it, Kind.MONITOR, whole_group(it.source), code)


def _of_pathway(pathway: Any, written: set[Any], *, is_unfolded: bool) -> Iterator[Task]:
    synapses = pathway.synapses
    static, learning = parts_of(pathway, written)
    for end, code in static.items():
        yield Task(pathway, Kind.STATIC, group_at(synapses, end), code, end)
    if learning and not is_unfolded:
        yield Task(pathway, Kind.LEARNING, synapses, learning)
    elif learning:
        yield (arrival := Task(pathway, Kind.ARRIVAL, synapses, learning))
        yield (event := Task(pathway, Kind.STATEMENTS, synapses, learning, follows=arrival))
        for place, name in enumerate(it.var for it in learning.statements):
            if learning.is_array(name) and (end := learning.indices[name]) in (SOURCE, TARGET):
                yield Task(pathway, Kind.ADDITION, group_at(synapses, end), learning, end, event, name, place)
