"""From a configuration to a model, with its inputs and reports."""

from __future__ import annotations

import math
import os
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple, NoReturn

import numpy as np

from ranvier._command import location
from ranvier._fronts.spelling import refractory_period
from ranvier.activity import Events, _optional
from ranvier.errors import ModelError
from ranvier.model import Model
from ranvier.population import Population
from ranvier.sonata import _spikes
from ranvier.sonata._config import Config, Entry
from ranvier.sonata._edges import WeightFunction, connect
from ranvier.sonata._node_sets import Mask, NodeSets
from ranvier.sonata._nodes import Nodes, NodeType, read_node_types
from ranvier.sonata._places import warn, within
from ranvier.stimulus import Current

if TYPE_CHECKING:
    from pandas import DataFrame

__all__ = ["Circuit", "WeightFunction", "load"]

_MEMBRANE_REPORTS = "membrane_report", "multimeter_report", "multimeter"


@dataclass(frozen=True, eq=False)
class Circuit:
    """A SONATA circuit that is ready to run.

    Attributes:
        model: It has a population for each type of node, such as `v1/Rorb`.
        duration: The configuration's `tstop` in ms, if it has one.
        nodes: A row for each neuron of the model, with its SONATA `population`, `node_id` and attributes.
    """

    model: Model
    duration: float | None
    nodes: DataFrame

    def to_dataframe(self, events: Events) -> DataFrame:
        """Return spikes or samples with SONATA's `timestamps`, `population` and `node_ids`."""
        nodes = self.nodes[["population", "node_id"]].iloc[events.neurons].reset_index(drop=True)
        rest = events.to_dataframe().drop(columns=["time_ms", "neuron", "population", "index_in_population"])
        table: DataFrame = _optional("pandas").DataFrame(
            {
                "timestamps": events.times,
                "population": nodes["population"],
                "node_ids": nodes["node_id"],
                **rest,
            }
        )
        return table

    def __repr__(self) -> str:
        return f"<Circuit of {self.model!r}>"


def load(
    config: str | os.PathLike[str],
    *,
    weight_functions: Mapping[str, WeightFunction] | None = None,
    ignore: Collection[str] = (),
) -> Circuit:
    """Read a circuit with its input spikes, current clamps and membrane reports.

    What cannot be honoured raises a `ModelError` that names the file, the place and the cause.

    Args:
        config: The JSON file of a simulation, or of a circuit alone.
        weight_functions: For edges that name a `weight_function`. They are called as BMTK's PointNet does.
        ignore: The names of `inputs` and `reports` to leave out.
    """
    path, ignore = Path(location(config)), [ignore] if isinstance(ignore, str) else list(ignore)
    sections = Config(path)
    _check_settings(sections)
    run, types = sections["run"], read_node_types(sections)
    dt, end = run["dt"].number(0.1), run["duration"] or run["tstop"]
    duration = end.number(least=0) if end else None
    with within(run["dt"]):
        model = Model(path.parent.name or "circuit", dt=dt)
    nodes = Nodes(types)
    node_sets = NodeSets(sections, nodes)

    trains = _spikes.Trains(nodes, node_sets)
    clamps: list[tuple[Entry, Mask, Current]] = []
    for name, entry in _enabled(sections["inputs"], "input", ignore).items():
        kind = entry["input_type"].text(), entry["module"].text()
        if kind[0] == "spikes" and kind[1] in _spikes.MODULES:
            trains.add(entry)
        elif kind == ("current_clamp", "IClamp"):
            chosen = node_sets.with_membrane(entry["node_set"])
            clamps += [(entry, chosen, pulse) for pulse in _pulses(entry, dt)]
        else:
            _refuse_kind(name, entry, 'input_type "{}" with module "{}"'.format(*kind))
    trains.check_unplayed()
    times = trains.by_neuron
    if not run["precise_times"].flag(default=True) or run["allow_offgrid_spikes"].flag():
        # NEST then takes a time for the nearest microsecond.
        times = [np.round(it, 3).tolist() for it in times]
    traces = _traces(sections["reports"], ignore, node_sets, dt)

    first = 0
    for it in types:
        own = slice(first, first := first + it.size)
        if it.model is None:
            with within(f"{' or '.join(trains.files) or it.rows.line}: {it.rows.label}"):
                model.add_spike_source(it.name, times[own])
            continue
        population = _add_neurons(model, it, sections, traces, own)
        for entry, chosen, pulse in clamps:
            if chosen[own].any():
                with within(entry):
                    model.stimulate(population[chosen[own]], pulse)
    connect(model, sections, nodes, weight_functions or {})
    return Circuit(model, duration, nodes.table)


class _Trace(NamedTuple):
    """What a report asks for."""

    variable: Entry
    neurons: Mask
    interval: float


def _add_neurons(
    model: Model, nodes: NodeType, config: Config, traces: list[_Trace], own: slice
) -> Population:
    """Add the population that has the neurons `own` of the model."""
    kind = nodes.name, nodes.size, str(nodes.model)
    params, initial, place = nodes.parameters(config)
    # The model says what is wrong with any other value.
    if {type(it) for it in np.asarray(params.get("t_ref"), object).flat} == {float}:
        params["t_ref"] = refractory_period(params["t_ref"], model.dt)
    wanted = [it for it in traces if it.neurons[own].any()]
    record: dict[str, Mask] = {}
    for variable, neurons in ((it.variable.text(), it.neurons[own]) for it in wanted):
        record[variable] = record.get(variable, neurons) | neurons
    interval = traces[0].interval if record else None
    try:
        return model.add_population(*kind, params, initial=initial, record=record, record_interval=interval)
    except ModelError as error:
        problem = error
    # The population is made of three files. Adding one at a time shows which of them is wrong.
    with within(nodes.rows.place("model_template")):
        Model(dt=model.dt).add_population(*kind)
    with within(place):
        Model(dt=model.dt).add_population(*kind, params, initial=initial)
    for it in wanted:
        with within(it.variable):
            Model(dt=model.dt).add_population(*kind, params, record={it.variable.text(): 1})
    with within(config["reports"]):
        raise problem


def _check_settings(config: Config) -> None:
    run, conditions = config["run"], config["conditions"]
    unsupported = [
        config["networks"]["gap_juncs"],
        config["components"]["nest_modules"],
        config["connection_overrides"],
        conditions["modifications"],
        run["tstart"],
    ]
    for entry in [it for it in unsupported if it.value] + [run["n_runs"]] * (run["n_runs"].number(1) != 1):
        entry.refuse("this is not supported; remove it from the configuration")
    if conditions["v_init"]:
        warn("conditions.v_init has no effect, as in PointNet; set V_m in dynamics_params")


def _enabled(section: Entry, label: str, ignore: Collection[str]) -> dict[str, Entry]:
    entries = section.members(label).items()
    return {name: it for name, it in entries if name not in ignore and it.is_enabled()}


def _refuse_kind(name: str, entry: Entry, kind: str) -> NoReturn:
    entry.refuse(f'{kind} is not supported; to do without it, give ignore=["{name}"]')


def _pulses(entry: Entry, dt: float) -> list[Current]:
    amplitudes, onsets = ([it.number() for it in entry[key].one_or_more()] for key in ("amp", "delay"))
    lengths = [it.number(least=0) for it in entry["duration"].one_or_more()]
    if not len(amplitudes) == len(onsets) == len(lengths):
        entry.refuse('"amp", "delay" and "duration" differ in length; give one of each for every pulse')
    if np.any(np.diff(onsets) <= 0):
        entry["delay"].refuse("the pulses do not begin one after the other; give each an input of its own")
    if any(onset <= dt for onset in onsets):
        warn(f"{entry}: a pulse whose delay is one step or less is given, but not in PointNet")
    # As in PointNet, a pulse ends when the next begins, and reaches the neuron one step late.
    ends = np.minimum(np.add(onsets, lengths), [*onsets[1:], math.inf][: len(onsets)]).tolist()
    return [
        Current(it, max(onset + dt, 0), max(end + dt, 0))
        for it, onset, end in zip(amplitudes, onsets, ends, strict=True)
    ]


def _traces(reports: Entry, ignore: Collection[str], node_sets: NodeSets, dt: float) -> list[_Trace]:
    traces = []
    for name, entry in _enabled(reports, "report", ignore).items():
        # All spikes are recorded anyway.
        if (module := entry["module"].text()) == "spikes_report":
            continue
        if module not in _MEMBRANE_REPORTS:
            _refuse_kind(name, entry, f'module "{module}"')
        chosen, interval = (
            node_sets.with_membrane(entry["cells"]),
            (entry["interval"] or entry["dt"]).number(dt),
        )
        if interval < dt or abs(math.remainder(interval / dt, 1)) > 1e-6:
            warn(f"{entry}: {interval:g} ms is no whole number of steps, so each step is recorded")
            interval = dt
        traces += [_Trace(it, chosen, interval) for it in entry["variable_name"].one_or_more()]
    if len(steps := {round(it.interval / dt) for it in traces}) > 1:
        # A store has one grid for the samples of a variable. This one has all that any report asks for.
        shortest = min(it.interval for it in traces)
        common = shortest if math.gcd(*steps) == min(steps) else round(math.gcd(*steps) * dt, 9)
        warn(f"{reports}: their intervals differ, so all are recorded every {common:g} ms")
        return [it._replace(interval=common) for it in traces]
    return traces
