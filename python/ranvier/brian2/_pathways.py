"""Parting the statements of `on_pre` or `on_post` between the neurons' receptors and the synapses."""

from __future__ import annotations

from itertools import permutations
from typing import Any

from ranvier.brian2._code import ALL, OWN, TARGET, Code, clock_of, group_at
from ranvier.brian2._errors import refusal


def parts_of(pathway: Any, written: set[Any]) -> tuple[dict[str, Code], Code | None]:
    """Return for each end the statements that its neurons can run, and those that need the synapses.

    A receptor knows only its own neuron and a fixed weight. It is quicker than a synapse model, and may do
    more than add. `written` has the arrays that change in the course of the run.
    """
    code, synapses = pathway.codeobj, pathway.synapses
    places = [place for place, it in enumerate(code.statements) if code.is_array(it.var)]
    ends = {place: _end_of(pathway, code.statements[place].var) for place in places}
    for name, alias in permutations([] if code.loads_for_each_statement else code.written, 2):
        if code.variables[name] is code.variables[alias] and code.indices[name] == code.indices[alias]:
            problem = f"it sets both {name} and {alias}, and Brian would keep only one of the changes"
            raise refusal(synapses, problem, "use one of those names throughout")
    alone = {place: code.only([place]) for place in places}

    def is_local(place: int) -> bool:
        own = alone[place]
        return ends[place] != OWN and all(
            own.indices[it] in (ends[place], ALL) for it in own.read if own.variables[it] in written
        )

    def adds_after_learning(place: int) -> bool:
        """A receptor's statements come before those of the synapses, so it cannot run this one."""
        earlier = (code.variables[code.statements[it].var] for it in places if it < place and it not in local)
        return any(alone[place].only_adds_to(it) for it in earlier)

    local = [it for it in places if is_local(it)]
    if len(local) < len(places):
        # A synapse model adds any expression to its target, and a receptor only multiples of a weight.
        local = [
            it for it in local if not (_is_passed_on(pathway, alone[it]) and _varies(alone[it], written))
        ]
        local = [it for it in local if not adds_after_learning(it)]
    chosen = {end: [it for it in local if ends[it] == end] for end in dict.fromkeys(ends[it] for it in local)}
    chosen[OWN] = [it for it in places if it not in local]
    parts = {end: code.only(own) for end, own in chosen.items() if own}
    if any(one.shares_draws_with(other) for one, other in permutations(parts.values(), 2)):
        parts = {OWN: code}

    learning = parts.pop(OWN, None)
    for name in learning.written if learning else ():
        assert learning
        if learning.indices[name] != OWN and not learning.only_adds_to(learning.variables[name]):
            problem = (
                f"a statement that needs a changing variable of the synapse or of its other neuron can only "
                f"add to {name}, and cannot read it"
            )
            raise refusal(synapses, problem, "add to another variable, and apply that with run_regularly")
    for one, other in permutations([*parts.values(), *filter(None, [learning])], 2):
        for name in one.written:
            array = one.variables[name]
            if array in other.used and not (one.only_adds_to(array) and other.only_adds_to(array)):
                problem = f"it changes {name}, and also uses that at the other end or in the synapse"
                fix = "copy the variable with run_regularly, and read the copy"
                raise refusal(synapses, problem, fix)
    return parts, learning


def _end_of(pathway: Any, name: str) -> str:
    """Return whose variable a statement changes."""
    code, synapses = pathway.codeobj, pathway.synapses
    if (end := code.indices[name]) == ALL:
        raise refusal(synapses, "a spike changes a shared variable", "make it not shared")
    if code.is_linked(name, synapses if end == OWN else group_at(synapses, end), end):
        raise refusal(synapses, f"it sets the linked variable {name}", "set it in the group that owns it")
    return str(end)


def _is_passed_on(pathway: Any, code: Code) -> bool:
    [name] = code.written
    return (pathway.prepost, code.indices[name]) == ("pre", TARGET) and code.only_adds_to(
        code.variables[name]
    )


def _varies(code: Code, written: set[Any]) -> bool:
    return any(clock_of(array) or array in written for array in (code.variables[it] for it in code.read))
