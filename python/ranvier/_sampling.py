"""Reading a run's recorded variables."""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier import _native
from ranvier._arguments import expect_name
from ranvier._opened import OpenedRun
from ranvier._recorded import Trace
from ranvier.activity import Samples
from ranvier.errors import UsageError
from ranvier.population import Population, Selection, bounds, hold_any, name_of, select, terms
from ranvier.signals import BinnedSignal


def samples_of(
    run: OpenedRun, variable: str | None, selection: Selection, start: float | None, stop: float | None
) -> Samples:
    """Read a variable, or else the membrane potential, which may have several names."""
    after, through = run._span(start, stop)
    everything, voltages, variables = run._recording.traces_in(after, through)
    traces = [trace for trace in everything if trace[0] == variable] if variable else voltages
    chosen = _with_traces(run, variable := variable or "V_m", traces, selection)
    traces = [trace for trace in traces if hold_any(chosen, trace[2])]
    names, units = {name for name, _, _ in traces}, {unit for _, unit, _ in traces}
    if len(units) > 1 and len({_native.held_unit(unit or "1") for unit in units}) > 1:
        raise UsageError(f"these populations hold {variable} in different units; read them one at a time")

    def read(name: str) -> tuple[NDArray[Any], ...]:
        neurons = neurons_of([trace for trace in traces if trace[0] == name])
        owners = [it for it in chosen if hold_any([it], neurons)]
        return run._log.samples(after, through, bounds(owners), (name, variables.index(name)))

    if len(names) > 1:
        columns = [np.concatenate(column) for column in zip(*map(read, names), strict=True)]
        order = np.lexsort((columns[1], columns[0]))
        steps, neurons, values = (column[order] for column in columns)
    else:
        steps, neurons, values = read(variable := min(names, default=variable))
    span = run._clock.ms(after), run._clock.ms(through)
    return Samples(steps, neurons, chosen, *span, run.dt, values, variable, min(units, default=""))


def signal_of(
    run: OpenedRun,
    name: str,
    selection: Selection,
    span: tuple[int, int],
    proxy: tuple[float, float] | None = None,
) -> BinnedSignal:
    """Read a signal. An area or a pattern stands for those of its populations that have it."""
    expect_name("name", name)
    wanted = None if selection is None else terms(selection)
    names, chosen = list(run.populations), select(run.populations, wanted)
    if not chosen or any(len(it) < len(run.populations[it.name]) for it in chosen):
        raise UsageError("a signal is read of whole populations; a part is chosen when it is recorded")
    index_of = {name: index for index, name in enumerate(names)}
    groups = [[index_of[it.name] for it in select(run.populations, term)] for term in wanted or []]
    edges, rows = run._log.signal(span, run._last_step(), name, proxy, groups)
    return BinnedSignal(
        name, [names[it[0]] for it in rows], edges, np.stack([it[2] for it in rows]), rows[0][1]
    )


def neurons_of(traces: list[Trace]) -> list[int]:
    """Return those of all traces, one trace after the other."""
    return [neuron for *_, neurons in traces for neuron in neurons]


def _with_traces(
    run: OpenedRun, variable: str, traces: list[Trace], selection: Selection
) -> list[Population]:
    what, option = ("voltage", "`record_V_m`") if variable == "V_m" else (variable, "it in `record`")
    fix = f"give the population {option}, and run the model again"
    if not (traced := neurons_of(traces)):
        names = dict.fromkeys(name for name, _, _ in run._recording.traces[0])
        if variable in names:
            raise UsageError(f"no {what} was recorded in that time; give another start or stop")
        others = f" (`samples` can read {', '.join(names)})" if names else ""
        raise UsageError(f"no {what} of any neuron was recorded{others}; {fix}")
    wanted = None if selection is None else terms(selection)
    for term in wanted or []:
        if bounds(meant := select(run.populations, term)) and not hold_any(meant, traced):
            raise UsageError(f'no {what} of the chosen neurons of "{name_of(term)}" was recorded; {fix}')
    return select(run.populations, wanted)
