"""Estimating the most that a learning synapse adds to its target.

The engine sums input exactly, as multiples of a quantum that follows from a bound on the weights. A bound
that is too low ends the run, and one that is too high costs digits. Brian's scripts state none, so it is
found by trying their statements.
"""

from __future__ import annotations

import ast
import math
from typing import Any

import numpy as np

from ranvier.brian2._code import parse
from ranvier.brian2._expressions import constants_of, evaluate, is_known
from ranvier.brian2._schedule import Timeline
from ranvier.brian2._tasks import Kind, Task
from ranvier.brian2._wiring import Wiring

# The bound is so many times the most that is expected.
_ROOM_TO_GROW = 1024

# A variable that nothing clips is expected to reach so many times what a few events make of 0.
_EVENTS_EXPECTED = 64


def bound_on_additions(array: Any, tasks: list[Task], wiring: Wiring, timeline: Timeline) -> float:
    """Return a bound on what the tasks of a synapse model add to an array of the target for one spike."""
    codes, written = [it.codeobj for it in tasks], timeline.schedule.written
    now = timeline.begin.step * timeline.schedule.dt
    arrays = {code.variables[it] for code in codes for it in code.read + code.written}
    first = {it: _largest_value(it, wiring) for it in arrays}
    own = [it for it in arrays & written if it.owner.name == wiring.synapses.name]
    tried = first | dict.fromkeys(own, 0.0)
    for code in 2 * codes:
        tried |= {it: size for it, size in _sizes_after(code, tried, now).items() if size > tried[it]}

    # What changes in each step can get anywhere, however small the steps are.
    clocked = {
        it.codeobj.variables[name] for it in tasks if it.kind is Kind.PASS for name in it.codeobj.written
    }
    tried |= {it: max(tried[it], _usual_size(it) / _EVENTS_EXPECTED) for it in clocked if not first[it]}

    expected = {}
    for it in own:
        # A bound far beyond the usual sizes stands for none.
        limit = _ROOM_TO_GROW * max(first[it], _usual_size(it))
        clipped = [size for size in _bounds_of_clips(it, codes) if 0 < size <= limit]
        expected[it] = max(first[it], *(clipped or [_EVENTS_EXPECTED * tried[it]])) or _usual_size(it)

    # A product such as x*(1 - x) is 0 at the full size.
    guesses = [first | {it: share * size for it, size in expected.items()} for share in (0.5, 1)]
    if any(it in written and it not in own and it is not array for it in arrays):
        # A neuron's variable that begins at 0 will not stay there.
        guesses.append({it: size or _usual_size(it) for it, size in guesses[-1].items()})
    heaviest = max(_sizes_after(code, it, now, array).get(array, 0) for code in codes for it in guesses)
    return _ROOM_TO_GROW * (heaviest or _usual_size(array))


def _sizes_after(code: Any, sizes: dict[Any, float], now: float, added_to: Any = None) -> dict[Any, float]:
    """Run the statements. Return the largest magnitude that each array gets, or that is `added_to` one."""
    values = {name: sizes[code.variables[name]] for name in code.read + code.written} | constants_of(code)
    values |= {name: now for name in ("t", "lastupdate") if name in values}
    largest: dict[Any, float] = {}
    for it in code.statements:
        array = code.variables[it.var] if code.is_array(it.var) else None
        is_added = array is not None and array is added_to
        text = f"{it.var} {it.op[:-1]} ({it.expr})" if it.inplace and not is_added else it.expr
        if not is_known(text, code.variables, values):
            continue
        with np.errstate(all="ignore"):
            value = np.float64(evaluate(text, code.variables, _as_floats(values), code.owner))
        if array is None or (code.indices[it.var] == "_idx" and not is_added):
            values[it.var] = value
        if array is not None and math.isfinite(value) and (is_added or it.var != "lastupdate"):
            largest[array] = max(largest.get(array, 0), abs(float(value)))
    return largest


def _as_floats(values: dict[str, Any]) -> dict[str, np.float64]:
    """With NumPy's numbers, a division by 0 raises nothing."""
    return {name: np.float64(it) for name, it in values.items()}


def _largest_value(array: Any, wiring: Wiring) -> float:
    drawn = wiring.distribution_of(array)
    return float(np.max(np.abs(np.asarray(drawn.extremes if drawn else wiring.values(array), float))))


def _bounds_of_clips(array: Any, codes: list[Any]) -> list[float]:
    """Return the magnitudes of the constants to which the code clips an array."""
    sizes = []
    for code in codes:
        constants = constants_of(code)
        for statement in (it for it in code.statements if code.variables.get(it.var) is array):
            match parse(statement.expr):
                case ast.Call(ast.Name("clip"), [_, *bounds]):
                    known = (it for it in map(ast.unparse, bounds) if is_known(it, code.variables, constants))
                    sizes += [abs(evaluate(it, code.variables, constants, code.owner)) for it in known]
    return sizes


def _usual_size(array: Any) -> float:
    """Return 1 mV, 1 pA, 1 nS or the like, in SI units."""
    _, mass, time, current = array.dim._dims[:4]
    return float(1e-3**mass * 1e-12 ** (current + mass) * 1e-3 ** (time + 3 * mass))
