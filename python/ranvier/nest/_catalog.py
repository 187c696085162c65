"""The models that a script can name, with their defaults. Most come from the library."""

from __future__ import annotations

import sys
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from enum import IntEnum
from fnmatch import fnmatchcase
from functools import cache
from typing import Any

import numpy as np

from ranvier import _native
from ranvier._fronts.library import library_neurons, library_synapses
from ranvier._tree import DEFAULT_DT, Tree, to_json
from ranvier.equations import NeuronModel, SynapseModel
from ranvier.nest import _coupling, _installed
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
        base: The library's model, the installed one or the device that it is a copy or an alias of.
        role: What its instances do.
        defaults: What can be set. The type of each default decides what a script may give.
        fixed: What can be read, and set only to the value that it has.
        variables: Those of the `defaults` that change as time passes.
        shared: Those of the `defaults` that all its synapses have in common, also if they are set later.
        unset: Those variables of an installed neuron whose default the script has left to its `initial`.
    """

    name: str
    base: str
    role: Role
    defaults: dict[str, Any]
    fixed: dict[str, Any] = field(default_factory=dict)
    variables: frozenset[str] = frozenset()
    shared: frozenset[str] = frozenset()
    unset: frozenset[str] = frozenset()

    @property
    def is_device(self) -> bool:
        """Whether NEST has its nodes on each thread. Their events arrive at once, not in the next slice."""
        return self.fixed["element_type"] in ("stimulator", "recorder")

    @property
    def is_installed(self) -> bool:
        """Whether the script has written its equations, so that NEST's conventions for names do not apply."""
        return self.base in _installed.models

    @property
    def is_collective(self) -> bool:
        """Whether its equations concern all neurons of a call of `Create` together."""
        return self.is_installed and _installed.models[self.base].is_collective

    def set_defaults(self, values: Mapping[str, Any], dt: float) -> None:
        """Take new defaults, and work out those of an installed neuron that follow from them and `dt`."""
        defaults, unset = self.defaults | dict(values), self.unset - values.keys()
        if self.is_installed and self.role == Role.NEURON:
            own = _installed.models[self.base]
            found = own.at_start(unset - own.internals, dt, 1, {})
            defaults |= {name: it.item() for name, it in found.items() if it.item() != defaults[name]}
            params = {it: defaults[it] for it in own.params}
            initial = {it: defaults[it] for it in (own.computed | self.variables - unset) - own.internals}
            found = own.at_start(own.internals, dt, 1, {"params": params, "initial": initial})
            defaults |= {name: it.item() for name, it in found.items()}
        self.defaults, self.unset = defaults, unset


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
_OF_EVERY_SYNAPSE: Tree = {"weight": 1.0, "delay": 1.0, "receptor_type": 0, "weight_recorder": _NONE}
_FIXED_OF_SYNAPSES = {"element_type": "synapse", "has_delay": True, "requires_symmetric": False}
_SYNAPSE_DEVICES = frozenset({"weight_recorder", "volume_transmitter"})
SYNAPSE_STATE = {"Kplus", "Kplus_triplet", "c", "n", "u", "x", "x_bar", "y"}
"""The properties of synapses that are their state at time 0. Only their weights can be read later."""
_TRACES = {"tau_minus": 20.0, "tau_minus_triplet": 110.0}

# The library has these beside NEST's.
_ONLY_RANVIERS = {"wilson_cowan", "graded_synapse", "rate_connection"}
# The input of NEST's rate neurons can be summed in other ways. The last four only act with `mult_coupling`.
_OF_RATE_UNITS = {"linear_summation": True, "mult_coupling": False}
_OF_LINEAR_RATE_UNITS = {"g_ex": 1.0, "g_in": 1.0, "theta_ex": 0.0, "theta_in": 0.0}

# What to use in the place of NEST's other models. The first pattern that fits counts.
_NEAREST = {
    "*_ps *_ps_lossless cont_delay_synapse": "spikes lie on the grid, so use the model without precise times",
    "spike_detector": "NEST 3 calls it spike_recorder",
    "*_detector": "use a spike_recorder, and work on its events",
    "*rate* siegert_neuron diffusion_connection": (
        "its rate neurons are lin_rate_ipn, tanh_rate_ipn, sigmoid_rate_ipn and threshold_lin_rate_ipn"
    ),
    "gif_pop_* erfc_* ginzburg_* mcculloch_*": "use a spiking model such as iaf_psc_exp or gif_psc_exp",
    "*_gap*": "use hh_psc_alpha_gap",
    "astrocyte_* *_astro sic_connection": "write the equations in Ranvier's own interface",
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
        self._dt = DEFAULT_DT

    def __getitem__(self, name: str) -> Model:
        if isinstance(name, NeuronModel | SynapseModel):
            raise TypeError(f'give this model to nest.Install, and then use its name, "{name.name}"')
        if name not in self._models:
            model = replace(original(name))
            model.set_defaults({}, self._dt)
            self._models[name] = model
        return self._models[name]

    def set_resolution(self, dt: float) -> None:
        """Work out the defaults that follow from it."""
        self._dt = dt
        for model in (it for it in self._models.values() if it.is_installed):
            model.set_defaults({}, dt)

    def copy(self, existing: str, name: str) -> Model:
        """Add a model with the present defaults of another."""
        self._check_is_free(name)
        self._models[name] = replace(self[existing], name=name, defaults=dict(self[existing].defaults))
        self._copies.append(name)
        return self._models[name]

    def install(self, model: NeuronModel | SynapseModel, *, is_empty: bool) -> None:
        """Add a script's own model. It replaces one of the same name only while the network `is_empty`."""
        name, new = model.name, _installed.describe(model)
        if (old := _installed.models.get(name)) and old.definition == new.definition:
            return
        if not (old and is_empty and not any(self[it].base == name for it in self._copies)):
            self._check_is_free(name, "choose another name" + ", or call ResetKernel first" * bool(old))
        _installed.models[name] = new
        self._models.pop(name, None)
        original.cache_clear()

    def names(self, *, of_synapses: bool) -> tuple[str, ...]:
        """Return those of all synapse models or all node models, in NEST's order."""
        added = [*_installed.models, *self._copies]
        added = [it for it in added if (self[it].role == Role.SYNAPSE) == of_synapses]
        return (*sorted(_synapse_names() if of_synapses else _node_names()), *added)

    def _check_is_free(self, name: str, advice: str = "choose another name") -> None:
        if any(name in it for it in (self._copies, _installed.models, _node_names(), _synapse_names())):
            raise NESTErrors.NewModelNameExists(f'there is a model "{name}" already; {advice}')


def learns(synapse_model: str) -> bool:
    """Tell whether the weights of one of Ranvier's synapse models change."""
    return synapse_model in _installed.models or bool(_synapses()[synapse_model]["learns"])


def native_names(synapse_model: str) -> dict[str, str]:
    """Return Ranvier's name for each of NEST's parameters of a synapse model."""
    if synapse_model in _installed.models:
        return {name: name for name in _installed.models[synapse_model].params}
    params = _synapses()[synapse_model]["params"]
    return {name.removesuffix("_initial"): name for name, it in params.items() if it is not None}


def facts_of(base: str, params: Tree) -> tuple[list[str], list[str]]:
    """Return the recordables and the receptors of a neuron model with these lists and flags."""
    return _native.recordables(_alone(base, params))


@cache
def original(name: str) -> Model:
    """Return a model as NEST has it when it starts."""
    if own := _installed.models.get(name):
        return _installed_synapse(name, own) if own.is_synapse else _installed_neuron(name, own)
    if name in _synapse_names():
        return _synapse(name, _synapse_names()[name])
    if name in _neurons():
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
    known = _synapses() if "synapse" in str(name).removesuffix("multisynapse") else _node_names()
    lacking = unknown("model of NEST", name, [*known, *_installed.models])
    raise NESTErrors.UnknownModelName(f"Ranvier lacks this: {lacking}. nest.Install adds a model of your own")


@cache
def _neurons() -> Tree:
    return {name: it for name, it in library_neurons().items() if name not in _ONLY_RANVIERS}


@cache
def _synapses() -> Tree:
    """Return the facts of the library's synapse models, with NEST's in the place of those that couple."""
    own = {name: it for name, it in library_synapses().items() if name not in _ONLY_RANVIERS}
    return own | {name: {"learns": False, "params": {}} for name in _coupling.SYNAPSES}


def _node_names() -> list[str]:
    return [*_neurons(), *(name for devices in _DEVICES.values() for name in devices)]


@cache
def _synapse_names() -> dict[str, str]:
    """Return Ranvier's model for each name. NEST's variants only differ in how they use memory."""
    names = {it: it for it in _synapses()}
    names |= {"static_synapse_hom_w": "static_synapse"}
    names |= {f"{it}_hom": it for it in ("stdp_synapse", "tsodyks_synapse")}
    variants = {name + suffix: base for name, base in names.items() for suffix in ("", "_hpc", "_lbl")}
    return {name: it for name, it in variants.items() if name == it or it not in _coupling.SYNAPSES}


def _synapse(name: str, base: str) -> Model:
    params = {key: float(_synapses()[base]["params"][it]) for key, it in native_names(base).items()}
    is_modulated = "dopamine" in base
    shared = params.keys() - SYNAPSE_STATE if "_hom" in name or is_modulated else set()
    weight = 0.5 if base == "vogels_sprekeler_synapse" else 1.0
    defaults = {**_OF_EVERY_SYNAPSE, "weight": weight, **params}
    defaults |= {"volume_transmitter": _NONE} if is_modulated else {}
    defaults |= {"synapse_label": -1} if name.endswith("_lbl") else {}
    fixed = _FIXED_OF_SYNAPSES | {
        "has_delay": base not in _coupling.WITHOUT_DELAY,
        "requires_symmetric": base == _coupling.GAP,
    }
    shared |= {"weight"} if name.startswith(("static_synapse_hom_w", "tsodyks_synapse_hom")) else set()
    return Model(name, base, Role.SYNAPSE, defaults, fixed, shared=_SYNAPSE_DEVICES | shared)


def _installed_synapse(name: str, own: _installed.Installed) -> Model:
    defaults = _OF_EVERY_SYNAPSE | own.params
    defaults |= {"volume_transmitter": _NONE} if "on_modulator" in own.definition else {}
    return Model(name, name, Role.SYNAPSE, defaults, _FIXED_OF_SYNAPSES, shared=_SYNAPSE_DEVICES)


def _installed_neuron(name: str, own: _installed.Installed) -> Model:
    defaults = _TRACES | own.params | own.variables
    fixed = {key: it for key, it in {"frozen": False, **_OF_EVERY_NEURON}.items() if key not in defaults}
    recordables, receptors = facts_of(name, {})
    fixed |= {"element_type": "neuron", "recordables": recordables}
    if needs_receptor_type(receptors):
        fixed["receptor_types"] = {it: number for number, it in enumerate(receptors, 1)}
    variables = frozenset(own.variables)
    return Model(name, name, Role.NEURON, defaults, fixed, variables, unset=variables)


def needs_receptor_type(receptors: list[str]) -> bool:
    """Tell whether a connection onto an installed model with these receptors has to say which it means."""
    return len(receptors) > 1 and sorted(receptors) != ["negative", "positive"]


def _neuron(name: str) -> Model:
    fixed: Tree = {"element_type": "neuron", "frozen": False, **_OF_EVERY_NEURON}
    if name == "parrot_neuron":
        return Model(name, name, Role.PARROT, dict(_TRACES), fixed)
    alone = _alone(name, {})
    params, initial, _ = _native.neuron_values(alone)
    defaults: Tree = {key: numbers[0] for key, numbers in params if "." not in key}
    for key, value in _neurons()[name].items():
        if isinstance(value, bool | list):
            defaults[key.partition("[")[0]] = value if isinstance(value, bool) else np.array(value, float)
    variables = {key: float(_native.values_at_start(alone, (1, 0), 0, key)[0]) for key, _ in initial}
    fixed["recordables"], receptors = facts_of(name, {})
    if receptors and all(it.isupper() for it in receptors):
        fixed["receptor_types"] = {it: number for number, it in enumerate(receptors, 1)}
    if _coupling.is_rate_unit(name):
        fixed |= _OF_RATE_UNITS | (_OF_LINEAR_RATE_UNITS if name == "lin_rate_ipn" else {})
        defaults |= {"alpha": np.inf} if "alpha" in defaults else {}
    if name == "iaf_psc_exp":
        fixed |= {"delta": 0.0, "rho": 0.01}
    return Model(name, name, Role.NEURON, {**_TRACES, **defaults, **variables}, fixed, frozenset(variables))


def _alone(model: str, params: Tree) -> str:
    population = {"name": model, "size": 1, "model": model, "params": params}
    return to_json({"populations": [population], **_installed.definitions([model])})
