"""The models that a script can name, with their defaults. Neurons and synapses come from the library."""

from __future__ import annotations

import sys
from dataclasses import dataclass, field, replace
from enum import IntEnum
from fnmatch import fnmatchcase
from functools import cache
from typing import Any

import numpy as np

from ranvier import _native
from ranvier._tree import Tree, parse, to_json
from ranvier.nest._errors import NESTErrors, refuse, unknown


class Role(IntEnum):
    """What the instances of a model do."""

    NEURON = 0
    PARROT = 1
    SPIKE_GENERATOR = 2
    CURRENT_GENERATOR = 3
    SPIKE_RECORDER = 4
    METER = 5
    WEIGHT_RECORDER = 6
    TRANSMITTER = 7
    SYNAPSE = 8


@dataclass(eq=False)
class Model:
    """A model under one name.

    Attributes:
        name: What the script calls it.
        base: The model of Ranvier's library, or the device, that it is a copy or an alias of.
        role: What its instances do.
        defaults: What can be set. The type of each default decides what a script may give.
        fixed: What can be read, and set only to the value that it has.
        variables: Those of the `defaults` that change as time passes.
        shared: Those of the `defaults` that all its synapses have in common, also if they are set later.
    """

    name: str
    base: str
    role: Role
    defaults: dict[str, Any]
    fixed: dict[str, Any] = field(default_factory=dict)
    variables: frozenset[str] = frozenset()
    shared: frozenset[str] = frozenset()

    @property
    def is_device(self) -> bool:
        """Whether NEST has its nodes on each thread. Their events arrive at once, not in the next slice."""
        return self.fixed["element_type"] in ("stimulator", "recorder")


_NONE = np.empty(0)
_SPAN = {"origin": 0.0, "start": 0.0, "stop": sys.float_info.max, "label": ""}
_SINE = {"amplitude": 0.0, "frequency": 0.0, "phase": 0.0}
_SINUSOIDAL = {"rate": 0.0, **_SINE, "individual_spike_trains": True}
_TIMES: Tree = {"spike_times": _NONE, "spike_multiplicities": _NONE}
_TIMES |= dict.fromkeys(["allow_offgrid_times", "shift_now_spikes", "precise_times"], False)
_OUTPUT = {"record_to": "memory", "time_in_steps": False, "precision": 3, "file_extension": "dat"}
_METER = {**_OUTPUT, "interval": 1.0, "offset": 0.0}

_DEVICES: dict[Role, dict[str, Tree]] = {
    Role.SPIKE_GENERATOR: {
        "spike_generator": {**_TIMES, "spike_weights": _NONE},
        "spike_train_injector": _TIMES,
        "pulsepacket_generator": {"pulse_times": _NONE, "activity": 0, "sdev": 0.0},
        "poisson_generator": {"rate": 0.0},
        "inhomogeneous_poisson_generator": {
            "rate_times": _NONE,
            "rate_values": _NONE,
            "allow_offgrid_times": False,
        },
        "sinusoidal_poisson_generator": _SINUSOIDAL,
        "sinusoidal_gamma_generator": {**_SINUSOIDAL, "order": 1.0},
        "gamma_sup_generator": {"rate": 0.0, "gamma_shape": 1, "n_proc": 1},
        "ppd_sup_generator": {
            "rate": 0.0,
            "dead_time": 0.0,
            "n_proc": 1,
            "frequency": 0.0,
            "relative_amplitude": 0.0,
        },
        "mip_generator": {"rate": 0.0, "p_copy": 1.0},
    },
    Role.CURRENT_GENERATOR: {
        "dc_generator": {"amplitude": 0.0},
        "ac_generator": {**_SINE, "offset": 0.0},
        "step_current_generator": {
            "amplitude_times": _NONE,
            "amplitude_values": _NONE,
            "allow_offgrid_times": False,
        },
        "noise_generator": {
            "mean": 0.0,
            "std": 0.0,
            "dt": 1.0,
            "std_mod": 0.0,
            "frequency": 0.0,
            "phase": 0.0,
        },
    },
    Role.SPIKE_RECORDER: {"spike_recorder": _OUTPUT},
    Role.WEIGHT_RECORDER: {"weight_recorder": {**_OUTPUT, "senders": _NONE, "targets": _NONE}},
    Role.TRANSMITTER: {"volume_transmitter": {"deliver_interval": 1}},
    Role.METER: {
        "multimeter": {**_METER, "record_from": []},
        "voltmeter": {**_METER, "record_from": ["V_m"]},
    },
}
_DEVICE_RECORDABLES = {"sinusoidal_*": "rate", "[ad]c_generator": "I", "step_current_*": "I"}

# NEST's neurons have these for features that are off by default. Scripts pass them on from `GetDefaults`.
_OF_EVERY_NEURON = {
    "Ca": 0.0,
    "beta_Ca": 0.001,
    "tau_Ca": 10000.0,
    "synaptic_elements": {},
    "ignore_and_spike": False,
}
SYNAPSE_STATE = {"Kplus", "Kplus_triplet", "c", "n", "u", "x", "x_bar", "y"}
"""The properties of synapses that are their state at time 0. Only their weights can be read later."""
_TRACES = {"tau_minus": 20.0, "tau_minus_triplet": 110.0}

# What to use in the place of NEST's other models. The first pattern that fits counts.
_NEAREST = {
    "*_ps *_ps_lossless cont_delay_synapse": "spikes lie on the grid, so use the model without precise times",
    "spike_detector": "NEST 3 calls it spike_recorder",
    "*_detector": "use a spike_recorder, and work on its events",
    "*rate* siegert_neuron diffusion_connection gif_pop_* erfc_* ginzburg_* mcculloch_*": (
        "its neurons only exchange spikes, so use a spiking model such as iaf_psc_exp or gif_psc_exp"
    ),
    "gap_junction *_gap* astrocyte_* *_astro sic_connection": (
        "its neurons only exchange spikes, through a static_synapse for example"
    ),
    "cm_default *_mc *_mc_*": "its neurons are points, such as iaf_cond_alpha",
    "quantal_stp_synapse* ht_synapse* iaf_tum_2000": "use a tsodyks2_synapse or a tsodyks_synapse",
    "spike_dilutor": "use a bernoulli_synapse",
    "iaf_bw_2001_exact": "use iaf_bw_2001",
}


class Catalog:
    """The models of one kernel, as `SetDefaults` and `CopyModel` have left them."""

    def __init__(self) -> None:
        self._models: dict[str, Model] = {}
        self._copies: list[str] = []

    def __getitem__(self, name: str) -> Model:
        if name not in self._models:
            model = original(name)
            self._models[name] = replace(model, defaults=dict(model.defaults))
        return self._models[name]

    def copy(self, existing: str, name: str) -> Model:
        """Add a model with the present defaults of another."""
        if name in self._copies or name in _node_names() or name in _synapse_names():
            raise NESTErrors.NewModelNameExists(f'there is a model "{name}" already; choose another name')
        self._models[name] = replace(self[existing], name=name, defaults=dict(self[existing].defaults))
        self._copies.append(name)
        return self._models[name]

    def names(self, *, of_synapses: bool) -> tuple[str, ...]:
        """Return those of all synapse models or all node models, in NEST's order."""
        copies = [it for it in self._copies if (self[it].role == Role.SYNAPSE) == of_synapses]
        return (*sorted(_synapse_names() if of_synapses else _node_names()), *copies)


def learns(synapse_model: str) -> bool:
    """Tell whether the weights of one of Ranvier's synapse models change."""
    return bool(library_synapses()[synapse_model]["learns"])


@cache
def native_names(synapse_model: str) -> dict[str, str]:
    """Return Ranvier's name for each of NEST's parameters of a synapse model."""
    params = library_synapses()[synapse_model]["params"]
    return {name.removesuffix("_initial"): name for name, it in params.items() if it is not None}


def facts_of(base: str, params: Tree) -> tuple[list[str], list[str]]:
    """Return the recordables and the receptors of a neuron model with these lists and flags."""
    return _native.recordables(_alone(base, params))


@cache
def original(name: str) -> Model:
    """Return a model as NEST has it when it starts."""
    if name in _synapse_names():
        return _synapse(name, _synapse_names()[name])
    if name in _library_neurons():
        return _neuron(name)
    for role, devices in _DEVICES.items():
        if name in devices:
            kind = (
                "stimulator"
                if role < Role.SPIKE_RECORDER
                else "recorder"
                if role < Role.TRANSMITTER
                else "other"
            )
            fixed: Tree = {
                "element_type": "neuron" if name == "spike_train_injector" else kind,
                "frozen": False,
            }
            fixed["recordables"] = [it for key, it in _DEVICE_RECORDABLES.items() if fnmatchcase(name, key)]
            span = {} if role == Role.TRANSMITTER else _SPAN
            return Model(name, name, role, {**span, **devices[name]}, fixed)
    for patterns, advice in _NEAREST.items():
        if any(fnmatchcase(str(name), it) for it in patterns.split()):
            refuse(f"the model {name}", advice)
    known = library_synapses() if "synapse" in str(name).removesuffix("multisynapse") else _node_names()
    raise NESTErrors.UnknownModelName(f"Ranvier lacks this: {unknown('model of NEST', name, known)}")


@cache
def _library_neurons() -> Tree:
    return parse(_native.neuron_models())


@cache
def library_synapses() -> Tree:
    """Return the facts of the library's synapse models."""
    return parse(_native.synapse_models())


def _node_names() -> list[str]:
    return [*_library_neurons(), *(name for devices in _DEVICES.values() for name in devices)]


@cache
def _synapse_names() -> dict[str, str]:
    """Return Ranvier's model for each name. NEST's variants only differ in how they use memory."""
    names = {it: it for it in library_synapses()}
    names |= {"static_synapse_hom_w": "static_synapse"}
    names |= {f"{it}_hom": it for it in ("stdp_synapse", "tsodyks_synapse")}
    return {name + suffix: base for name, base in names.items() for suffix in ("", "_hpc", "_lbl")}


def _synapse(name: str, base: str) -> Model:
    params = {key: float(library_synapses()[base]["params"][it]) for key, it in native_names(base).items()}
    is_modulated = "dopamine" in base
    shared = params.keys() - SYNAPSE_STATE if "_hom" in name or is_modulated else set()
    weight = 0.5 if base == "vogels_sprekeler_synapse" else 1.0
    defaults = {"weight": weight, "delay": 1.0, "receptor_type": 0, "weight_recorder": _NONE, **params}
    defaults |= {"volume_transmitter": _NONE} if is_modulated else {}
    defaults |= {"synapse_label": -1} if name.endswith("_lbl") else {}
    fixed = {"element_type": "synapse", "has_delay": True, "requires_symmetric": False}
    shared |= {"weight"} if name.startswith(("static_synapse_hom_w", "tsodyks_synapse_hom")) else set()
    shared |= {"weight_recorder", "volume_transmitter"}
    return Model(name, base, Role.SYNAPSE, defaults, fixed, shared=frozenset(shared))


def _neuron(name: str) -> Model:
    fixed: Tree = {"element_type": "neuron", "frozen": False, **_OF_EVERY_NEURON}
    if name == "parrot_neuron":
        return Model(name, name, Role.PARROT, dict(_TRACES), fixed)
    alone = _alone(name, {})
    params, initial, _ = _native.neuron_values(alone)
    defaults: Tree = {key: numbers[0] for key, numbers in params if "." not in key}
    for key, value in _library_neurons()[name].items():
        if isinstance(value, bool | list):
            defaults[key.partition("[")[0]] = value if isinstance(value, bool) else np.array(value, float)
    variables = {key: float(_native.values_at_start(alone, (1, 0), 0, key)[0]) for key, _ in initial}
    fixed["recordables"], receptors = facts_of(name, {})
    if receptors and all(it.isupper() for it in receptors):
        fixed["receptor_types"] = {it: number for number, it in enumerate(receptors, 1)}
    if name == "iaf_psc_exp":
        fixed |= {"delta": 0.0, "rho": 0.01}
    return Model(name, name, Role.NEURON, {**_TRACES, **defaults, **variables}, fixed, frozenset(variables))


def _alone(model: str, params: Tree) -> str:
    return to_json({"populations": [{"name": model, "size": 1, "model": model, "params": params}]})
