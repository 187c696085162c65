"""The neuron and synapse models that a script has written as equations and given to `nest.Install`."""

from __future__ import annotations

import re
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np

from ranvier import _native
from ranvier._tree import Tree, checked, given, to_json
from ranvier.equations import NeuronModel, SynapseModel
from ranvier.errors import ModelError
from ranvier.nest._arrays import Floats
from ranvier.nest._errors import NESTErrors, refuse

# Every node or every connection has these properties, or the front tells devices by them.
_RESERVED_FOR_NEURONS = {"global_id", "local", "model", "thread", "vp", "element_type", "recordables"}
_RESERVED_FOR_NEURONS |= {"tau_minus", "tau_minus_triplet", "receptor_types", "events", "n_events"}
_RESERVED_FOR_NEURONS |= {"record_to", "spike_times", "spike_weights", "rate_times", "deliver_interval"}
_RESERVED_FOR_SYNAPSES = {"source", "target", "weight", "delay", "receptor", "receptor_type", "synapse_label"}
_RESERVED_FOR_SYNAPSES |= {"synapse_model", "synapse_id", "weight_recorder", "volume_transmitter"}

EXISTS = "exists_"
"""The parameter of a `late` model that is 0 until the script creates its neurons, and then 1."""

_LATE = "_created_late"
# The texts of a synapse model whose parameters cannot change during a run.
_OF_THE_STATE = "equations", "weights", "initial", "pairing_times", "post_update", "post_event", "post_delays"
# Each of these matches one whole line of `_one_to_a_line`.
_DECLARATION = re.compile(r"(?m)^(\w+) *:(.*)")
_DERIVATIVE = re.compile(r"(?m)^(d[\w\[\]]+ */ *dt *=)([^:]*):")
_STATEMENT = re.compile(r"(?m)^([\w\[\]]+) *([-+*/%]*)=(?!=)(.*)")


@dataclass(frozen=True)
class Installed:
    """One such model.

    Attributes:
        definition: Its entry in a model file's `neuron_models` or `synapse_models`.
        params: The defaults that a script can read and set, in NEST's units. Functions of time are left out.
        variables: The same for the initial values of a lone neuron's variables, at the default resolution.
        computed: Those `variables` that `initial` works out from parameters.
    """

    is_synapse: bool
    definition: Tree
    params: dict[str, Any]
    variables: dict[str, float]
    computed: frozenset[str]

    def shapes_its_state(self, param: str) -> bool:
        """Tell whether a parameter of a synapse is one that cannot change during a run."""
        return param in names_in(self.definition, _OF_THE_STATE)

    @cached_property
    def _equations(self) -> str:
        """Its equations, each of which ends with its unit."""
        return _one_to_a_line(self.definition["equations"], lambda before, _: ":" in before)

    @cached_property
    def only_of_initial(self) -> frozenset[str]:
        """The parameters that nothing but `initial` reads, which a running model takes no new values of."""
        texts = self.definition | {"equations": _DECLARATION.sub("", self._equations)}
        others = names_in(texts, texts.keys() - {"initial", "requires"})
        return frozenset(names_in(texts, ["initial"]).intersection(self.params) - others)

    @cached_property
    def internals(self) -> frozenset[str]:
        """The `(constant)` variables that `initial` works out. They follow the parameters, as in NESTML."""
        declared = _DECLARATION.findall(self._equations)
        return self.computed.intersection(name for name, unit in declared if "constant" in unit)

    @cached_property
    def has_places(self) -> bool:
        """Whether it reads `i` or `N`. Those count among the neurons of one call of `Create`."""
        indices = {it.partition("[")[2].rstrip("]") for it in self.definition.get("params", {})}
        return bool(names_in(self.definition, self.definition) & {"i", "N"} - indices)

    @cached_property
    def is_collective(self) -> bool:
        """Whether the neurons of one call of `Create` have to be one population, with no others."""
        return self.has_places or "shared" in names_in(self.definition, ["equations"])

    def at_start(self, names: Iterable[str], dt: float, size: int, given_values: Tree) -> dict[str, Floats]:
        """Return what `initial` gives these variables of a population with these `params` and `initial`."""
        population = {"name": "any", "size": size, "model": "own", **given_values}
        model = to_json({"dt": dt, "neuron_models": {"own": self.definition}, "populations": [population]})
        try:
            return {it: _native.values_at_start(model, (1, 0), 0, it) for it in sorted(names)}
        except ModelError as error:
            raise NESTErrors.BadProperty(error.message) from None

    def late(self) -> Tree:
        """Return the definition of neurons that neither change nor fire until `EXISTS` is 1."""
        model = self.definition | {"params": self.definition.get("params", {}) | {EXISTS: 0}}
        model["equations"] = _DERIVATIVE.sub(rf"\1 {EXISTS}*(\2):", self._equations)

        def held(statement: re.Match[str]) -> str:
            target, operator, value = statement.groups()
            return (
                f"{target} = ({target * bool(operator)} {operator} ({value})) if {EXISTS} > 0 else {target}"
            )

        if "update" in model:
            model["update"] = _STATEMENT.sub(
                held, _one_to_a_line(model["update"], lambda _, piece: _STATEMENT.match(piece))
            )
        if "threshold" in model:
            model["threshold"] = f"({_code(model['threshold']).strip()}) and {EXISTS} > 0"
        return model


models: dict[str, Installed] = {}
"""By name. They outlast `ResetKernel`."""


def definitions(names: Iterable[str | None]) -> Tree:
    """Return the `neuron_models` and the `synapse_models` that a model file with these names needs."""
    tables: Tree = {"neuron_models": {}, "synapse_models": {}}
    used = set(names)
    for name, own in sorted(models.items()):
        if name in used:
            tables["synapse_models" if own.is_synapse else "neuron_models"][name] = own.definition
        if late_name(name) in used:
            tables["neuron_models"][late_name(name)] = own.late()
    return {name: table for name, table in tables.items() if table}


def have_done_their_work(name: str) -> set[str]:
    """Return the parameters of a neuron model that neither it nor any synapse reads after time 0."""
    own = models.get(name)
    read = {
        word for it in models.values() if it.is_synapse for word in names_in(it.definition, it.definition)
    }
    return {it for it in (own.only_of_initial if own else ()) if not read & {f"{it}_pre", f"{it}_post"}}


def late_name(name: str) -> str:
    """Return what a model file calls the `late` form of a model."""
    return name + _LATE


def names_in(definition: Mapping[str, Any], keys: Iterable[str]) -> set[str]:
    """Return all words under these keys of a model's definition."""
    values = [definition.get(it, "") for it in keys]
    texts = [it for value in values for it in (value.values() if isinstance(value, dict) else [value])]
    return {word for it in texts for word in re.findall(r"\w+", _code(str(it)))}


def _one_to_a_line(text: str, is_new: Callable[[str, str], object]) -> str:
    """Give each statement one line. `is_new` tells from the last line and a piece if that is the next."""
    lines: list[str] = []
    for piece in filter(None, map(str.strip, re.split("[;\n]", _code(text)))):
        if not lines or is_new(lines[-1], piece):
            lines.append(piece)
        else:
            lines[-1] += f" {piece}"
    return "\n".join(lines)


def _code(text: str) -> str:
    """Return a text without its comments."""
    return re.sub("#.*", "", text)


def describe(model: NeuronModel | SynapseModel) -> Installed:
    """Work out its properties, or refuse a model whose properties NEST's interface could not show."""
    definition, is_synapse = model.to_tree(), isinstance(model, SynapseModel)
    declared = definition.get("params", {})
    # The parameters of a synapse are converted like those of a neuron that has nothing else.
    neuron = given(equations="unused_ : 1", params=declared or None) if is_synapse else definition
    population = {"name": "any", "size": 1, "model": model.name}
    alone = {"neuron_models": {model.name: neuron}, "populations": [population]}
    numbers, initial, _ = _native.neuron_values(to_json(alone))

    params: dict[str, Any] = {}
    for key, value in declared.items():
        name = key.partition("[")[0]
        items = [it for full_name, it in numbers if full_name.partition(".")[0] == name]
        if not all(items):
            _refuse_random(model, name)
        if name != key and not is_synapse:
            params[name] = np.array([it[0] for it in items], float)
        elif name == key and items:
            params[name] = value if isinstance(value, bool) and not is_synapse else items[0][0]

    variables: dict[str, float] = {}
    for name, _ in () if is_synapse else initial:
        draws = {_native.values_at_start(to_json(alone), (seed, 0), 0, name)[0] for seed in range(1, 33)}
        if len(draws) > 1:
            _refuse_random(model, name)
        variables[name] = float(draws.pop())
    computed = frozenset(name for name, stated in initial if not stated)

    reserved = _RESERVED_FOR_SYNAPSES if is_synapse else _RESERVED_FOR_NEURONS
    for name in sorted(reserved & {*params, *variables}):
        refuse(f"the name {name} in {model.name}, which NEST uses for something else", "choose another")
    population["params"] = {name: np.asarray(it).tolist() for name, it in params.items()}
    population["initial"] = {name: variables[name] for name in computed}
    try:
        checked(alone)
    except ModelError as error:
        refuse(
            f"the units of {model.name}, since NEST's properties are plain numbers ({error.message})",
            "declare it in ms, mV, pA, nS or pF, or give it no unit and write that in the equations",
        )
    return Installed(is_synapse, definition, params, variables, computed)


def _refuse_random(model: NeuronModel | SynapseModel, name: str) -> None:
    call = "Connect" if isinstance(model, SynapseModel) else "Create"
    refuse(f"a random default for {name} of {model.name}", f"give {call} a distribution of nest.random")
