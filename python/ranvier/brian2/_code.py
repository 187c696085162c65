"""The statements that Brian wants an object to run in each step."""

from __future__ import annotations

from collections.abc import Callable, Mapping
from functools import cached_property
from typing import Any

import numpy as np
from brian2 import Clock, Subgroup
from brian2.codegen.translation import make_statements
from brian2.core.variables import ArrayVariable
from brian2.utils.stringtools import get_identifiers

# Brian's templates for code that runs in the course of a simulation. The others set and read values.
TEMPLATES_OF_STEPS = {
    *("stateupdate", "threshold", "reset", "synapses", "synapses_push_spikes", "spikegenerator"),
    *("spikemonitor", "statemonitor", "ratemonitor"),
}


class Code:
    """Stands in for one of Brian's code objects. It keeps the abstract code, which the device translates.

    Brian has already checked the units, resolved the names, and turned differential equations into the
    statements of their integration method.

    Attributes:
        variables: What each name in the code stands for.
        indices: For each name, that of the array by which it is indexed, or `_idx` or `0`.
    """

    def __init__(self, arguments: Mapping[str, Any], compile_for_numpy: Callable[[], Any]) -> None:
        self.owner, self.template = arguments["owner"], arguments["template_name"]
        self.variables: Mapping[str, Any] = arguments["variables"]
        self.indices: Mapping[str, str] = arguments["variable_indices"]
        self._text = arguments["abstract_code"][None]
        self._unconditional = arguments["override_conditional_write"] or ()
        self._compile_for_numpy = compile_for_numpy

    @cached_property
    def statements(self) -> list[Any]:
        """Brian's `Statement`s in their order, with subexpressions spelt out and simplified as in Brian."""
        scalar, vector = make_statements(self._text, self.variables, np.float64, optimise=True)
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

    def is_array(self, name: str) -> bool:
        """Tell whether a name stands for a variable with a state, and not for a constant or a temporary."""
        return isinstance(self.variables.get(name), ArrayVariable)

    def condition_of(self, name: str) -> Any:
        """Return the variable that must be true for an assignment to take effect, if there is one."""
        condition = getattr(self.variables.get(name), "conditional_write", None)
        return None if condition is None or condition.name in self._unconditional else condition

    def before_run(self) -> None:
        """Have Brian raise its errors for wrong statements, and for synapses that were never connected."""
        _ = self.statements
        if self.template == "synapses_push_spikes" and not self.owner.synapses._connect_called:
            self.owner.initialise_queue()

    def after_run(self) -> None:
        """Forget the last step's events, as Brian does."""
        if self.template == "threshold":
            next(it for name, it in self.variables.items() if name.endswith("space")).get_value()[-1] = 0

    def __call__(self) -> Any:
        """Run it once in the script's process, as for `StateMonitor.record_single_timestep`."""
        # NumPy's code holds on to the arrays, so it would not ask for their present values by itself.
        for variable in self.used:
            variable.get_value()
        return self._for_numpy()

    @cached_property
    def _for_numpy(self) -> Any:
        return self._compile_for_numpy()


def whole_group(group: Any) -> Any:
    """Return the group that a subgroup is a part of. Any other group is returned as it is."""
    return group.source if isinstance(group, Subgroup) else group


def clock_of(variable: Any) -> Any:
    """Return the clock whose `t`, `dt` or `timestep` a variable is, or else `None`."""
    return variable.owner if isinstance(getattr(variable, "owner", None), Clock) else None
