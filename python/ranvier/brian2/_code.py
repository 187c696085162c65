"""The statements that Brian wants an object to run in each step."""

from __future__ import annotations

import ast
import copy
from collections.abc import Callable, Iterator, Mapping
from functools import cached_property
from itertools import groupby
from typing import Any

import numpy as np
from brian2 import DEFAULT_FUNCTIONS, BinomialFunction, Clock, Function, Subgroup, TimedArray, prefs
from brian2.codegen.optimisation import optimise_statements
from brian2.codegen.translation import make_statements
from brian2.core.variables import ArrayVariable, AuxiliaryVariable, Constant
from brian2.utils.stringtools import get_identifiers

from ranvier.brian2._errors import NotSupportedError, refusal

# Brian's templates for code that runs in the course of a simulation. The others set and read values.
TEMPLATES_OF_STEPS = {
    *("stateupdate", "threshold", "reset", "synapses", "synapses_push_spikes", "spikegenerator"),
    *("spikemonitor", "statemonitor", "ratemonitor", "summed_variable"),
}

OWN, SOURCE, TARGET, ALL = "_idx", "_presynaptic_idx", "_postsynaptic_idx", "0"
"""Brian's names for how an array is indexed: by the neuron or the synapse itself, by a synapse's source or
target, or not at all, as a shared variable is."""

BUILT_IN = dict(DEFAULT_FUNCTIONS)
"""Brian's own functions. A script may replace them."""


class Code:
    """Stands in for one of Brian's code objects. It keeps the abstract code, which the device translates.

    Brian has already checked the units, resolved the names, and turned differential equations into the
    statements of their integration method.

    Attributes:
        variables: What each name in the code stands for.
        indices: For each name, that of the array by which it is indexed, or `OWN` or `ALL`.
    """

    def __init__(self, arguments: Mapping[str, Any], compile_for_numpy: Callable[[], Any]) -> None:
        self.owner, self.template = arguments["owner"], arguments["template_name"]
        self.variables: Mapping[str, Any] = arguments["variables"]
        self.indices: Mapping[str, str] = arguments["variable_indices"]
        self._text = arguments["abstract_code"][None]
        self._unconditional = arguments["override_conditional_write"] or ()
        self._summed = (arguments["template_kwds"] or {}).get("_target_var")
        # Whether it sets the variables that are `(constant over dt)`.
        self._is_of_subexpressions = f"{self.owner.name}_subexpression_update" in arguments["name"]
        self._compile_for_numpy = compile_for_numpy

    @cached_property
    def statements(self) -> list[Any]:
        """Brian's `Statement`s in their order, with subexpressions spelt out and simplified as in Brian."""
        plain = make_statements(self._text, self.variables, np.float64, optimise=False)
        scalar, vector = (list(self._sorted(it)) for it in plain)
        if prefs.codegen.loop_invariant_optimisations:
            temporaries = {
                it.var: AuxiliaryVariable(it.var, dtype=it.dtype, scalar=it.scalar) for it in scalar + vector
            }
            scalar, vector = optimise_statements(scalar, vector, temporaries | dict(self.variables))
        return [*scalar, *vector]

    @cached_property
    def written(self) -> list[str]:
        """The names of the arrays that it changes."""
        return [it for it in dict.fromkeys(it.var for it in self.statements) if self.is_array(it)]

    @cached_property
    def read(self) -> list[str]:
        """The names of the arrays that stand in its expressions."""
        return sorted(
            {name for it in self.statements for name in get_identifiers(it.expr) if self.is_array(name)}
        )

    @cached_property
    def used(self) -> set[Any]:
        """The arrays that it reads or changes."""
        conditions = {self.condition_of(name) for name in self.written} - {None}
        return conditions | {self.variables[it] for it in self.read + self.written}

    @cached_property
    def draws(self) -> bool:
        """Whether it draws random numbers."""
        return any(self._draws(it) for it in self.statements)

    @cached_property
    def needs_numpy(self) -> bool:
        """Whether it calls a function that is written in Python, or `poisson` with a mean that varies."""
        for statement in self.statements:
            for name in get_identifiers(statement.expr):
                function = self.variables.get(name)
                is_ours = function is BUILT_IN.get(name) or isinstance(
                    function, TimedArray | BinomialFunction
                )
                if isinstance(function, Function) and not is_ours:
                    return True
            for call in (it for it in ast.walk(parse(statement.expr)) if isinstance(it, ast.Call)):
                if ast.unparse(call.func) == "poisson" and self._varies(ast.unparse(call.args[0])):
                    return True
        return False

    def only(self, places: list[int]) -> Code:
        """Return code with the statements at these places, and those that set the temporaries they need."""
        kept: list[Any] = []
        needed: set[str] = set()
        for place, statement in reversed(list(enumerate(self.statements))):
            if place in places or (statement.var in needed and not self.is_array(statement.var)):
                kept.insert(0, statement)
                cases = (statement.boolean_simplified_expressions or {}).values()
                needed = needed.union(*map(get_identifiers, (statement.expr, *cases)))
        part = copy.copy(self)
        for name in "written", "read", "used", "draws", "needs_numpy", "loads_for_each_statement":
            vars(part).pop(name, None)
        part.statements = kept
        return part

    def shares_draws_with(self, other: Code) -> bool:
        """Tell whether two parts of some code need the same random numbers."""
        return any(self._draws(it) and any(it is its for its in other.statements) for it in self.statements)

    def only_adds_to(self, array: Any) -> bool:
        """Tell whether it changes an array only by `+=` and `-=`, and does not read it."""
        operators = {it.op for it in self.statements if self.variables.get(it.var) is array}
        is_read = any(self.variables[it] is array for it in self.read)
        return bool(operators) and operators <= {"+=", "-="} and not is_read

    def is_loaded_once(self, name: str) -> bool:
        """Tell whether a name keeps the value from before the statements, even if they change its array.

        Within a subexpression of a pathway or a subgroup, an array has a name of its own. So has `v_post`
        beside `v`.
        """
        return name not in self.written and not self.loads_for_each_statement

    @cached_property
    def loads_for_each_statement(self) -> bool:
        """Whether Brian with NumPy does. Otherwise all of Brian's modes load each name once.

        It does in a pathway that changes a neuron, unless its `vectorise_code` falls back on a loop.
        """
        of_neurons = {it for it in self.written if self.indices[it] in (SOURCE, TARGET)}
        seen: set[str] = set()
        for statement in self.statements:
            seen |= get_identifiers(statement.expr)
            has_ufunc = statement.op in ("=", "+=", "-=", "*=", "/=")
            if statement.var in of_neurons and (statement.var in seen or not has_ufunc):
                return False
        return bool(of_neurons)

    def is_linked(self, name: str, group: Any, end: str = OWN) -> bool:
        """Tell whether an array is other than each neuron's own, for a group that is indexed by `end`."""
        array = self.variables[name]
        is_in_place = array.scalar or self.indices[name] in (end, "_sub_idx")
        return not clock_of(array) and not (array.owner.name == group.name and is_in_place)

    def is_array(self, name: str) -> bool:
        """Tell whether a name stands for a variable with a state, and not for a constant or a temporary."""
        return isinstance(self.variables.get(name), ArrayVariable)

    def condition_of(self, name: str) -> Any:
        """Return the variable that must be true for an assignment to take effect, if there is one."""
        condition = getattr(self.variables.get(name), "conditional_write", None)
        if condition is None or condition.name in self._unconditional:
            return None
        if (
            self.variables[condition.name] is not condition
            or self.indices[condition.name] != self.indices[name]
        ):
            raise self.mixed_up_refractoriness()
        return condition

    def mixed_up_refractoriness(self) -> NotSupportedError:
        """Return the error for code in which Brian's name `not_refractory` would stand for two neurons."""
        problem = (
            "it uses another neuron's variable that is (unless refractory), so Brian would test or set "
            "whether the wrong neuron is refractory"
        )
        return refusal(self.owner, problem, "copy that variable with run_regularly, and use the copy")

    def _sorted(self, statements: list[Any]) -> Iterator[Any]:
        """Brian writes noises and subexpressions in the order of a set, which differs between launches."""
        reads = {it: get_identifiers(it.expr) for it in statements}

        def needs(later: Any, earlier: Any) -> bool:
            return earlier.var in reads[later] or later.var in reads[earlier] or earlier.var == later.var

        def keeps_place(statement: Any) -> bool:
            return self.is_array(statement.var) and not self._is_of_subexpressions

        for is_in_place, stretch in groupby(statements, key=keeps_place):
            own = list(stretch)
            before = {it: {its for its in own[:nth] if needs(it, its)} for nth, it in enumerate(own)}
            while before:
                ready = [it for it, needed in before.items() if needed.isdisjoint(before)]
                yield (chosen := ready[0] if is_in_place else min(ready, key=lambda it: it.var))
                del before[chosen]

    def _draws(self, statement: Any) -> bool:
        functions = (self.variables.get(it) for it in get_identifiers(statement.expr))
        return any(isinstance(it, Function) and not it.stateless for it in functions)

    def _varies(self, expression: str) -> bool:
        """Tell whether an expression depends on more than constants and the length of the step."""
        for name in get_identifiers(expression):
            variable, settings = self.variables.get(name), [it for it in self.statements if it.var == name]
            if settings and not self.is_array(name):
                if len(settings) > 1 or self._varies(settings[0].expr):
                    return True
            elif not (
                isinstance(variable, Constant) or name == "dt" or getattr(variable, "stateless", False)
            ):
                return True
        return False

    def before_run(self) -> None:
        """Have Brian raise its errors for wrong statements, and for synapses that were never connected."""
        _ = self.statements
        synapses = self.owner.synapses if self.template == "synapses_push_spikes" else None
        # Synapses may also have come from `restore`.
        if synapses is not None and not synapses._connect_called and not len(synapses):
            self.owner.initialise_queue()

    def after_run(self) -> None:
        """Forget the last step's events, as Brian does."""
        if self.template == "threshold":
            next(it for name, it in self.variables.items() if name.endswith("space")).get_value()[-1] = 0

    def __call__(self) -> Any:
        """Run it once in the script's process, as for `StateMonitor.record_single_timestep`."""
        # NumPy's code holds on to the arrays, so it would not ask for their present values by itself.
        arrays = self.used | {it for name, it in self.variables.items() if name.endswith("space")}
        if self.template == "statemonitor":
            arrays.add(self.owner.variables["N"])
        if self.template == "summed_variable":
            arrays.add(self._summed)
        for array in sorted(arrays, key=lambda it: (it.owner.name, it.name)):
            array.get_value()
        return self._for_numpy()

    @cached_property
    def _for_numpy(self) -> Any:
        return self._compile_for_numpy()


def whole_group(group: Any) -> Any:
    """Return the group that a subgroup is a part of. Any other group is returned as it is."""
    return group.source if isinstance(group, Subgroup) else group


def group_at(synapses: Any, end: str) -> Any:
    """Return the whole group at an end of some synapses."""
    return whole_group(synapses.source if end == SOURCE else synapses.target)


def parse(expression: str) -> ast.expr:
    """Return the tree of an expression."""
    return ast.parse(expression.strip(), mode="eval").body


def clock_of(variable: Any) -> Any:
    """Return the clock whose `t`, `dt` or `timestep` a variable is, or else `None`."""
    return variable.owner if isinstance(getattr(variable, "owner", None), Clock) else None
