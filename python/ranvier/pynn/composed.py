"""Neurons that a script puts together from a membrane and any number of receptors. They become equations."""

from __future__ import annotations

import hashlib
import json
from copy import deepcopy
from typing import Any, ClassVar

from pyNN.standardmodels import cells, receptors

from ranvier._tree import Tree
from ranvier.pynn.cells import HELD_AT_RESET, NATIVE_NAMES, Input, Neuron
from ranvier.pynn.units import TakesUnits
from ranvier.pynn.values import Parameters, native_factor

__all__ = [
    "LIF",
    "AdExp",
    "AlphaPSR",
    "BetaPSR",
    "CondAlphaPostSynapticResponse",
    "CondBetaPostSynapticResponse",
    "CondExpPostSynapticResponse",
    "CurrExpPostSynapticResponse",
    "ExpPSR",
    "PointNeuron",
]


class LIF(TakesUnits, cells.LIF):
    """A leaky integrate-and-fire membrane."""

    definition: ClassVar[Tree] = {
        "equations": """
            dV_m/dt = (g_L*(E_L - V) + I_syn + I_e + I_stim) / C_m : mV (unless refractory)
            V = V_m : mV""",
        "threshold": "V_m >= V_th",
        "reset": "V_m = V_reset",
    }


class AdExp(TakesUnits, cells.AdExp):
    """An adaptive exponential membrane."""

    definition: ClassVar[Tree] = {
        "equations": """
            dV_m/dt = (g_L*(E_L - V) + I_spike - w + I_syn + I_e + I_stim) / C_m if not_refractory else 0 : mV
            V = min(V_m, V_peak) : mV
            I_spike = g_L*Delta_T * exp((V - V_th)/Delta_T) if Delta_T > 0 else 0 : pA
            dw/dt = (a*((V if not_refractory else V_reset) - E_L) - w) / tau_w : pA""",
        "update": HELD_AT_RESET,
        "threshold": "V_m >= (V_peak if Delta_T > 0 else V_th)",
        "reset": "V_m = V_reset; w += b",
        "reset_within_step": True,
    }


class Response(TakesUnits):
    """A receptor's equations, its current, and what a spike does. An `@` stands for the receptor's prefix."""

    equations: ClassVar[str]
    on_spike: ClassVar[str]
    current: ClassVar[str] = "@gsyn*(@e_syn - V)"
    recordable: ClassVar[list[str]] = ["gsyn"]


class CurrExpPostSynapticResponse(Response, receptors.CurrExpPostSynapticResponse):
    """A current that decays exponentially."""

    equations = "d@isyn/dt = -@isyn/@tau_syn : pA"
    on_spike = "@isyn += weight"
    current = "@isyn"
    recordable: ClassVar[list[str]] = ["isyn"]


class CondExpPostSynapticResponse(Response, receptors.CondExpPostSynapticResponse):
    """A conductance that decays exponentially."""

    equations = "d@gsyn/dt = -@gsyn/@tau_syn : nS"
    on_spike = "@gsyn += weight"


class CondAlphaPostSynapticResponse(Response, receptors.CondAlphaPostSynapticResponse):
    """A conductance that follows an alpha function, and peaks at the weight."""

    equations = "d@rise/dt = -@rise/@tau_syn : nS/ms\nd@gsyn/dt = @rise - @gsyn/@tau_syn : nS"
    on_spike = "@rise += weight * (e/@tau_syn)"


class CondBetaPostSynapticResponse(Response, receptors.CondBetaPostSynapticResponse):
    """A conductance that is the difference of two exponentials, and peaks at the weight."""

    equations = "d@rise/dt = -@rise/@tau_rise : nS/ms\nd@gsyn/dt = @rise - @gsyn/@tau_decay : nS"
    # Written with exprel, this factor also holds where the two time constants are equal.
    on_spike = "@rise += weight * (exp(1/exprel(log(@tau_rise/@tau_decay))) / @tau_decay)"


ExpPSR, AlphaPSR, BetaPSR = (
    CondExpPostSynapticResponse,
    CondAlphaPostSynapticResponse,
    CondBetaPostSynapticResponse,
)


class PointNeuron(Neuron, cells.PointNeuron):
    """A membrane with named receptors. Their parameters and variables are `AMPA.tau_syn` and so on."""

    native_model = "PointNeuron"
    conductance_based = cells.PointNeuron.conductance_based

    def __init__(self, neuron: Any, **post_synaptic_receptors: Any) -> None:
        super().__init__(neuron, **post_synaptic_receptors)
        # PyNN has put the parameters of a receptor in the place of any parameter of that name.
        space = self.parameter_space._parameters
        for receptor in post_synaptic_receptors.keys() & neuron.parameter_space.keys():
            space[receptor] = deepcopy(neuron.parameter_space[receptor])
            own = post_synaptic_receptors[receptor].parameter_space
            space |= {f"{receptor}.{name}": value for name, value in own.items()}

    def get_schema(self) -> dict[str, type]:
        """Return the type of each parameter."""
        own = self.neuron.get_schema()
        for receptor, response in self.post_synaptic_receptors.items():
            own |= {
                f"{receptor}.{name}": float for name in response.default_parameters if name != "locations"
            }
        return dict(own)

    def get_parameter_names(self) -> list[str]:
        """Return those of the membrane and of all receptors."""
        return list(self.get_schema())

    def has_parameter(self, name: str) -> bool:
        """Say whether it is one of them."""
        return name in self.get_schema()

    def native_entry(self, parameters: Parameters) -> Tree:
        """Name the model after its equations, since each combination of parts is another model."""
        digest = hashlib.sha256(json.dumps(self.native_definition()).encode()).hexdigest()
        return {**super().native_entry(parameters), "model": f"{self.native_model}_{digest[:8]}"}

    def native_definition(self) -> Tree:
        """Join the equations of the parts."""
        equations, currents, on_spike = [self.neuron.definition["equations"]], [], {}
        for receptor, response in self.post_synaptic_receptors.items():
            equations.append(response.equations.replace("@", f"{receptor}_"))
            currents.append(response.current.replace("@", f"{receptor}_"))
            on_spike[receptor] = response.on_spike.replace("@", f"{receptor}_")
        equations.append(f"I_syn = {' + '.join(currents) or 0} : pA")
        return {
            **self.neuron.definition,
            "equations": "\n".join(equations),
            "receptors": on_spike,
            "refractory": "t_ref",
        }

    def native_variable(self, name: str) -> tuple[str, float]:
        """PyNN gives no units for the parameters of receptors. They are ms and mV, which need no factor."""
        return NATIVE_NAMES.get(name, name.replace(".", "_")), native_factor(self.units.get(name, ""))

    def native_input(self, receptor_type: str) -> Input:
        """Weights are in uS or nA, and go to the receptor of the same name."""
        return Input(native_factor("uS"), receptor_type)
