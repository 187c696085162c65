"""Neuron models of your own."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, fields
from typing import Any, Literal, TypeAlias

from ranvier._tree import Tree, checked, given
from ranvier.stimulus import Sampled
from ranvier.values import Value

Method: TypeAlias = Literal["rkf45", "exact", "exponential_euler", "euler", "rk2", "heun", "rk4"]
"""A way to solve differential equations."""


@dataclass(frozen=True)
class NeuronModel:
    """Equations in the notation of Brian 2, for `Model.add_population`. They are checked at once.

    The page "Your own equations" describes the language. Plain numbers are in ms, mV, pA, nS and pF.

    Attributes:
        name: By which a model file and `Model.set` know it.
        equations: Such as `dv/dt = (E_L - v)/tau : mV (unless refractory)`, one on each line.
            Brian's `Equations` will do too.
        params: All parameters with their defaults, which a population may change. A number may have a
            unit, as in `"10*ms"` or in a value of Brian 2. `Sampled` or a `TimedArray` is a function of time.
        threshold: The condition under which a neuron fires.
        reset: The statements that are run when it does.
        refractory: How long it is refractory, or the condition under which it stays so.
        fires_while_refractory: Whether the threshold is tested even then.
        receptors: For each name, what a spike does, as in `{"ampa": "g += weight"}`.
        nmda_receptor: The name of a receptor that saturates for each source, like NMDA in `iaf_bw_2001`.
        initial: The statements that set the state at time 0. Other variables begin at 0.
        update: Statements that are run in every step, before the threshold is tested.
        method: How the differential equations are solved. The default is `rkf45`.
        tolerance: For `rkf45`: the error that a substep may have. By default it follows each variable's size.
        slope_tolerance: What is added to that for each unit by which a variable changes in the substep.
        reset_within_step: Whether the threshold is tested after each substep.
        requires: Conditions that the parameters must meet, one on each line.
        weights: The `min` and the `max` of the weights that it takes.
    """

    name: str
    equations: str
    _: KW_ONLY
    params: Mapping[str, Value | Sequence[Value] | Sampled] | None = None
    threshold: str | None = None
    reset: str | None = None
    refractory: str | float | None = None
    # This and `reset_within_step` are off unless given. crates/equations/src/definition.rs says for each what
    # it gains, why it is off, when to turn it on, and its entry in the journal.
    fires_while_refractory: bool | None = None
    receptors: Mapping[str, str] | None = None
    nmda_receptor: str | None = None
    initial: str | None = None
    update: str | None = None
    method: Method | None = None
    tolerance: str | float | None = None
    slope_tolerance: str | float | None = None
    reset_within_step: bool | None = None
    requires: str | None = None
    weights: Mapping[str, float] | None = None

    def __post_init__(self) -> None:
        self.to_tree()

    def to_tree(self) -> Tree:
        """Return its entry in a model file's `neuron_models`."""
        entry = given(**{it.name: getattr(self, it.name) for it in fields(self) if it.name != "name"})
        if hasattr(self.equations, "diff_eq_names"):
            entry["equations"] = _text_of_brian(self.equations)
        other = {"name": "any", "size": 1, "model": "iaf_psc_exp"}
        tree: Tree = checked({"neuron_models": {self.name: entry}, "populations": [other]})["neuron_models"]
        return dict(tree[self.name])


def _text_of_brian(equations: Any) -> str:
    """Return the text of Brian's `Equations`. Brian itself writes the unit 1 for a boolean or an integer."""

    def line(equation: Any) -> str:
        if equation.var_type == "float":
            return str(equation)
        definition, _, unit_and_flags = str(equation).rpartition(":")
        return f"{definition}:{unit_and_flags.replace('1', equation.var_type, 1)}"

    return "\n".join(map(line, equations.ordered))
