"""Event-driven variables that follow the spikes of only one side, as the traces of STDP do.

Brian brings all event-driven variables up to date at each event. If each follows only its own side's events
and the time since those, the engine keeps it once for a neuron, and not for each synapse. So such variables
get a `lastupdate` for each side.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import numpy as np
from brian2.utils.stringtools import get_identifiers

from ranvier.brian2._expressions import constants_of, evaluate, is_known
from ranvier.brian2._schedule import Schedule
from ranvier.brian2._tasks import Kind, Task
from ranvier.brian2._wiring import Wiring

Reader = Callable[[Callable[[str], Any]], Any]
"""Gives the values of one of Brian's arrays, from a function that reads the engine's variables."""


def sides_of_traces(events: list[Task], wiring: Wiring, schedule: Schedule) -> dict[str, str]:
    """Return for each event-driven variable the one side, "pre" or "post", whose statements change it.

    That takes variables that begin alike, and that only the events use. Otherwise this returns none.
    """
    synapses = wiring.synapses
    equations = synapses.event_driven
    if equations is None or schedule.scripted or [it.prepost for it in events] != ["pre", "post"]:
        return {}
    names, sides = sorted(equations.diff_eq_names), {}
    for name in names:
        # The first assignment is Brian's own.
        changers = [it for it in events if sum(its.var == name for its in it.codeobj.statements) > 1]
        code = events[0].codeobj
        known = constants_of(code) | dict.fromkeys([name, "t", "lastupdate"])
        if len(changers) != 1 or not is_known(_decay_of(name, code), code.variables, known):
            return {}
        sides[name] = changers[0].prepost
    uses_of_time = [
        statement
        for it in events
        for statement in it.codeobj.statements
        if "lastupdate" in (statement.var, *get_identifiers(statement.expr))
    ]
    arrays = [synapses.variables[it] for it in (*names, "lastupdate")]
    others = schedule.of_kind(Kind.PASS, Kind.SUM, Kind.PROBE, Kind.TRACE)
    is_unseen = len(uses_of_time) == 2 * len(arrays) and all(
        it.codeobj.used.isdisjoint(arrays) for it in others
    )
    # Within a subexpression a variable may be as the last event of either side has left it.
    codes = [it.codeobj for it in events]
    is_unseen &= not any(
        it.variables[name] in arrays and name not in it.written for it in codes for name in it.read
    )
    return sides if is_unseen and not any(np.ndim(wiring.values(it)) for it in arrays) else {}


def reader_of_trace(name: str, held: str, side: str, code: Any) -> Reader:
    """Return what gives a trace the value that Brian has, which is that at the last event of either side."""
    decay, constants = _decay_of(name, code), constants_of(code)
    names = get_identifiers(decay)
    fixed = {key: it for key, it in code.variables.items() if not code.is_array(key) and key in names}

    def decayed(read: Callable[[str], Any]) -> Any:
        last = {it: read(f"last{it}") for it in ("pre", "post")}
        values = {name: read(held), "lastupdate": last[side], "t": np.maximum(*last.values())}
        return evaluate(decay, fixed, constants | values, None)

    return decayed


def _decay_of(name: str, code: Any) -> str:
    """Return the expression by which Brian brings an event-driven variable up to date."""
    return str(next(it.expr for it in code.statements if it.var == f"_{name}"))
