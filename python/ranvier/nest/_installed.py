"""The neuron and synapse models that a script has written as equations and given to `nest.Install`."""

from __future__ import annotations

import re
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import numpy as np

from ranvier import _native
from ranvier._tree import Tree, checked, given, to_json
from ranvier.equations import NeuronModel, SynapseModel
from ranvier.errors import ModelError
from ranvier.nest._errors import refuse

# Every node or every connection has these properties, or the front tells devices by them.
_RESERVED_FOR_NEURONS = {"global_id", "local", "model", "thread", "vp", "element_type", "recordables"}
_RESERVED_FOR_NEURONS |= {"tau_minus", "tau_minus_triplet", "receptor_types", "events", "n_events"}
_RESERVED_FOR_NEURONS |= {"record_to", "spike_times", "rate_times", "deliver_interval"}
_RESERVED_FOR_SYNAPSES = {"source", "target", "weight", "delay", "receptor", "receptor_type", "synapse_label"}
_RESERVED_FOR_SYNAPSES |= {"synapse_model", "synapse_id", "weight_recorder", "volume_transmitter"}


@dataclass(frozen=True)
class Installed:
    """One such model.

    Attributes:
        definition: Its entry in a model file's `neuron_models` or `synapse_models`.
        params: The defaults that a script can read and set, in NEST's units. Functions of time are left out.
        variables: The same for the initial values of a neuron's variables.
        computed: Those `variables` that `initial` works out from parameters.
    """

    is_synapse: bool
    definition: Tree
    params: dict[str, Any]
    variables: dict[str, float]
    computed: frozenset[str]

    def shapes_its_state(self, param: str) -> bool:
        """Tell whether a parameter of a synapse is one that cannot change during a run."""
        texts = self.definition["equations"], *self.definition.get("weights", {}).values()
        return any(re.search(rf"\b{re.escape(param)}\b", str(it)) for it in texts)


models: dict[str, Installed] = {}
"""By name. They outlast `ResetKernel`."""


def definitions(names: Iterable[str | None]) -> Tree:
    """Return the `neuron_models` and the `synapse_models` that a model file with these names needs."""
    tables: Tree = {"neuron_models": {}, "synapse_models": {}}
    for name in sorted(models.keys() & set(names)):
        table = "synapse_models" if models[name].is_synapse else "neuron_models"
        tables[table][name] = models[name].definition
    return {name: table for name, table in tables.items() if table}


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
