"""The `syn_spec` of a `Connect`: a synapse model, and the values that its synapses get."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np

from ranvier._tree import to_json
from ranvier.errors import ModelError
from ranvier.nest._catalog import Model, Role
from ranvier.nest._errors import NESTErrors, unknown
from ranvier.nest._laws import native_value
from ranvier.nest._network import Network
from ranvier.nest._parameters import Parameter
from ranvier.nest._synapses import Kind

OF_EVERY_SYNAPSE = "weight", "delay", "receptor_type", "synapse_label"
_DEVICES_OF_A_MODEL = "weight_recorder", "volume_transmitter"


class CollocatedSynapses:
    """Several `syn_spec`s. Each pair that the rule chooses gets a synapse of each."""

    def __init__(self, *syn_specs: Mapping[str, Any]) -> None:
        self.syn_specs = syn_specs

    def __len__(self) -> int:
        return len(self.syn_specs)


class SynSpec(NamedTuple):
    """A synapse model with all its properties, each a number, a `Parameter` or an array."""

    model: Model
    values: dict[str, Any]

    def kind(self, values: dict[str, Any]) -> Kind:
        """Return the kind of its synapses that have these values in the place of those that vary."""
        params = tuple((name, 0.0) for name in self.values if name not in OF_EVERY_SYNAPSE)
        return Kind(self.model.name, self.model.base, params).with_values(self.values | values)


def syn_specs(network: Network, spec: Any) -> list[SynSpec]:
    """Read what a script gave as its `syn_spec`."""
    if isinstance(spec, CollocatedSynapses):
        return [it for one in spec.syn_specs for it in syn_specs(network, one)]
    keys = {"synapse_model": spec} if isinstance(spec, str) else dict(spec or {})
    model = network.catalog[keys.pop("synapse_model", "static_synapse")]
    if model.role != Role.SYNAPSE:
        raise NESTErrors.UnknownSynapseType(f"{model.name} is a model of nodes, and not of synapses")
    for name, value in keys.items():
        if name not in model.defaults:
            raise NESTErrors.DictError(
                unknown(f"key of {model.name}", name, [*model.defaults, "synapse_model"])
            )
        if name in model.shared:
            raise NESTErrors.BadProperty(
                f"all of a {model.name} have one {name}; use SetDefaults or CopyModel"
            )
        if not isinstance(value, Parameter | float | int):
            keys[name] = np.array(value, np.float64) if np.ndim(value) else float(value)
    if not model.fixed["has_delay"]:
        if "delay" in keys:
            raise NESTErrors.BadProperty(f"a {model.name} has no delay; leave that out")
        # NEST counts the time between two exchanges of such values among the delays.
        keys["delay"] = network.wfr_interval
    defaults = {name: it for name, it in model.defaults.items() if name not in _DEVICES_OF_A_MODEL}
    return [SynSpec(model, defaults | keys)]


def law_for_ranks(network: Network, synapse: SynSpec, name: str) -> str:
    """Spell a parameter that ranks draw for each synapse: of short-term plasticity or an installed model."""
    value = synapse.values[name]
    is_drawable = synapse.model.is_installed or synapse.model.base.startswith("tsodyks")
    if name in OF_EVERY_SYNAPSE or not is_drawable or value.is_spatial():
        raise ModelError(f"{name} differs between the synapses")
    law = to_json(native_value(value))
    network.seeds_of_laws[law] = network.rng_seed
    return law
