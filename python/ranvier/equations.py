"""Neuron and synapse models of your own."""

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
        input_within_step: Whether the input and the update then come after the first substep.
        spike_count: The variable that says how many spikes it fires in a step, if that may be several.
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
    # The flags are off unless given. crates/equations/src/definition.rs says for each what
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
    input_within_step: bool | None = None
    spike_count: str | None = None
    requires: str | None = None
    weights: Mapping[str, float] | None = None

    def __post_init__(self) -> None:
        vars(self).update(_copied(vars(self)))
        self.to_tree()

    def to_tree(self) -> Tree:
        """Return its entry in a model file's `neuron_models`."""
        return _checked_entry(self, "neuron_models")


@dataclass(frozen=True)
class SynapseModel:
    """A synapse in the notation of Brian 2, for `Model.connect`. It is checked at once.

    The page "Your own synapses" describes the language.

    Attributes:
        name: By which a model file and `Model.set` know it.
        equations: Its variables, one of which is the weight `w`, and their differential equations. Those
            that are not linear need the flag `(clock-driven)`. `g_post = w*s : nS (summed)` gives the
            target's `g` the sum over its synapses in each step.
        params: All parameters with their defaults. A projection may change them or draw them.
        method: How the clock-driven equations are solved. By default exactly, or else by `euler`.
        update: Statements that all synapses run in each step.
        periodic: Statements that they run at a period, as `{"every": 20, "statements": "w *= 100/sum(w)"}`,
            or a list of such. `every` and the optional `start` are in ms.
        on_pre: The statements for a spike of the source. `g_post += w` or `weight = w*x` says what is
            passed on, which otherwise is `w` as they leave it.
        on_post: Those for a spike of the target.
        on_modulator: Those for a spike of the projection's `modulator`.
        post_update: Those for each step of each target. They set new variables, such as `mean_post`.
        post_event: A condition such as `V_m_post > theta`. `on_post` is then run whenever it holds.
        post_delays: By how much later still it sees variables of the target, as in `V_m_post = 5*ms`.
        weights: The `min` and the `max` that `w` is kept within, as numbers or expressions of parameters.
        lazy: Whether `on_post` waits for the source's next spike, as in NEST, even if `w` is read or set.
        has_weight: `False` if `w` means nothing to a reader. It can then be neither read nor set.
        ordered_by: A variable of the source, such as `rank_pre`, by which an ordered receptor takes the
            spikes that were fired in one step.
        pairing_times: The parameters that are time constants of a lazy model, which then waits for ever.
        initial: The statements that set the variables at time 0. Others begin at 0.
        requires: Conditions that the parameters must meet, one on each line.
    """

    name: str
    equations: str
    _: KW_ONLY
    params: Mapping[str, Value | Sequence[Value] | Sampled] | None = None
    method: str | None = None
    update: str | None = None
    periodic: Mapping[str, float | str] | Sequence[Mapping[str, float | str]] | None = None
    on_pre: str | None = None
    on_post: str | None = None
    on_modulator: str | None = None
    post_update: str | None = None
    post_event: str | None = None
    post_delays: str | None = None
    weights: Mapping[str, float | str] | None = None
    # crates/equations/src/synapse/mod.rs says what it gains, why it is off, and when to turn it on.
    lazy: bool | None = None
    pairing_times: str | None = None
    has_weight: bool | None = None
    ordered_by: str | None = None
    initial: str | None = None
    requires: str | None = None

    def __post_init__(self) -> None:
        vars(self).update(_copied(vars(self)))
        self.to_tree()

    def to_tree(self) -> Tree:
        """Return its entry in a model file's `synapse_models`."""
        return _checked_entry(self, "synapse_models")


def _copied(value: Any) -> Any:
    """Copy all dictionaries and lists. A script may go on to fill them for its next definition."""
    if isinstance(value, dict):
        return {key: _copied(it) for key, it in value.items()}
    return [_copied(it) for it in value] if isinstance(value, list) else value


def _checked_entry(model: NeuronModel | SynapseModel, table: str) -> Tree:
    entry = given(**{it.name: getattr(model, it.name) for it in fields(model) if it.name != "name"})
    if hasattr(model.equations, "diff_eq_names"):
        entry["equations"] = _text_of_brian(model.equations)
    other = {"name": "any", "size": 1, "model": "iaf_psc_exp"}
    return dict(checked({table: {model.name: entry}, "populations": [other]})[table][model.name])


def _text_of_brian(equations: Any) -> str:
    """Return the text of Brian's `Equations`. Brian itself writes the unit 1 for a boolean or an integer."""

    def line(equation: Any) -> str:
        if equation.var_type == "float":
            return str(equation)
        definition, _, unit_and_flags = str(equation).rpartition(":")
        return f"{definition}:{unit_and_flags.replace('1', equation.var_type, 1)}"

    return "\n".join(map(line, equations.ordered))
