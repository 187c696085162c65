"""PyNN's standard neurons, each as one of Ranvier's neuron models."""

from __future__ import annotations

from typing import ClassVar, NamedTuple

from pyNN.standardmodels import cells

from ranvier._fronts.spelling import by_neuron, refractory_period
from ranvier._tree import Tree
from ranvier.pynn import grid
from ranvier.pynn.values import Parameters, Untranslated, as_matrix, native_factor

__all__ = [
    "EIF_cond_alpha_isfa_ista",
    "EIF_cond_exp_isfa_ista",
    "GIF_cond_exp",
    "HH_cond_exp",
    "IF_cond_alpha",
    "IF_cond_exp",
    "IF_cond_exp_gsfa_grr",
    "IF_curr_alpha",
    "IF_curr_delta",
    "IF_curr_exp",
    "IF_facets_hardware1",
    "Izhikevich",
]

# Parameters and variables that are not listed have the same name in both.
NATIVE_NAMES = {
    "cm": "C_m",
    "delta_T": "Delta_T",
    "e_rev_E": "E_ex",
    "e_rev_I": "E_in",
    "e_rev_K": "E_K",
    "e_rev_leak": "E_L",
    "e_rev_Na": "E_Na",
    "g_leak": "g_L",
    "gbar_K": "g_K",
    "gbar_Na": "g_Na",
    "gsyn_exc": "g_ex",
    "gsyn_inh": "g_in",
    "h": "Inact_h",
    "i_offset": "I_e",
    "isyn_exc": "I_syn_ex",
    "isyn_inh": "I_syn_in",
    "m": "Act_m",
    "n": "Act_n",
    "tau_refrac": "t_ref",
    "tau_syn_E": "tau_syn_ex",
    "tau_syn_I": "tau_syn_in",
    "u": "U_m",
    "v": "V_m",
    "v_offset": "V_T",
    "v_reset": "V_reset",
    "v_rest": "E_L",
    "v_spike": "V_peak",
    "v_thresh": "V_th",
}

# Scripts give an infinite threshold to cells that are not to fire. This is the greatest number in a model.
_UNREACHED_MV = 1e15

# NEST keeps these cells at the reset potential while they are refractory, even if a script sets another.
HELD_AT_RESET = "V_m = V_m if not_refractory else V_reset"


class Input(NamedTuple):
    """What becomes of the weights for one of PyNN's receptor types."""

    factor: float
    """Turns them into native weights, whose sign may choose the receptor."""
    receptor: str | None = None


class Neuron(Untranslated):
    """What a cell type tells about itself when a model is made. PyNN's class provides the rest."""

    native_model: ClassVar[str]
    # Whether the native model has a leak conductance where PyNN has a time constant.
    takes_g_L: ClassVar[bool] = True
    # Variables that follow from others, each with the parameter, if any, that it equals before any spike.
    derived_variables: ClassVar[dict[str, str]] = {}
    # So many steps after it has arrived, the native model takes a spike in.
    input_lag_steps: ClassVar[int] = 0
    conductance_based: bool
    units: dict[str, str]

    def native_entry(self, parameters: Parameters) -> Tree:
        """Return the `model` and the `params` of a population."""
        params = {}
        for name, values in parameters.items():
            native_name, factor = self.native_variable(name)
            if name == "tau_m" and self.takes_g_L:
                params["g_L"] = by_neuron(parameters["cm"] * native_factor("nF") / values)
            elif name == "tau_refrac":
                params[native_name] = refractory_period(values, grid.dt)
            elif name == "v_thresh":
                params[native_name] = by_neuron(values.clip(max=_UNREACHED_MV))
            elif values.dtype == object:
                params[native_name] = [by_neuron(item * factor) for item in as_matrix(name, values).T]
            else:
                params[native_name] = by_neuron(values * factor)
        return {"model": self.native_model, "params": params}

    def native_definition(self) -> Tree | None:
        """Return the equations, unless Ranvier's library has them."""
        return None

    def native_variable(self, name: str) -> tuple[str, float]:
        """Return the native name of a variable or a parameter, and the factor that gives its native value."""
        return NATIVE_NAMES.get(name, name), native_factor(self.units[name])

    def native_input(self, receptor_type: str) -> Input:
        """Say what becomes of weights. PyNN's inhibitory conductances are positive, and NEST's negative."""
        if getattr(self, "voltage_based_synapses", False):
            return Input(1.0)
        sign = -1 if self.conductance_based and receptor_type == "inhibitory" else 1
        return Input(sign * native_factor("uS" if self.conductance_based else "nA"))


class IF_curr_exp(Neuron, cells.IF_curr_exp):
    """Leaky integrate-and-fire, with currents that decay exponentially."""

    native_model, takes_g_L, input_lag_steps = "iaf_psc_exp", False, 1


class IF_curr_alpha(Neuron, cells.IF_curr_alpha):
    """Leaky integrate-and-fire, with currents that follow an alpha function."""

    native_model, takes_g_L, input_lag_steps = "iaf_psc_alpha", False, 1


class IF_curr_delta(Neuron, cells.IF_curr_delta):
    """Leaky integrate-and-fire, where a spike makes the voltage jump."""

    native_model, takes_g_L = "iaf_psc_delta", False


class IF_cond_exp(Neuron, cells.IF_cond_exp):
    """Leaky integrate-and-fire, with conductances that decay exponentially."""

    native_model = "iaf_cond_exp"


class IF_cond_alpha(Neuron, cells.IF_cond_alpha):
    """Leaky integrate-and-fire, with conductances that follow an alpha function."""

    native_model = "iaf_cond_alpha"


class IF_facets_hardware1(Neuron, cells.IF_facets_hardware1):
    """The neuron of the FACETS chip, whose capacitance and refractory period are fixed."""

    native_model = "iaf_cond_exp"

    def native_entry(self, parameters: Parameters) -> Tree:
        """Add what the hardware fixes."""
        entry = super().native_entry(parameters)
        entry["params"] |= {"C_m": 200, "t_ref": 1, "E_ex": 0}
        return entry


class EIF_cond_exp_isfa_ista(Neuron, cells.EIF_cond_exp_isfa_ista):
    """Adaptive exponential, with conductances that decay exponentially."""

    native_model = "aeif_cond_exp"


class EIF_cond_alpha_isfa_ista(Neuron, cells.EIF_cond_alpha_isfa_ista):
    """Adaptive exponential, with conductances that follow an alpha function."""

    native_model = "aeif_cond_alpha"


class HH_cond_exp(Neuron, cells.HH_cond_exp):
    """Hodgkin and Huxley's neuron, with the channels of Traub and Miles."""

    native_model = "hh_cond_exp_traub"
    receptor_types = ("excitatory", "inhibitory")


class Izhikevich(Neuron, cells.Izhikevich):
    """Izhikevich's simple model."""

    native_model = "izhikevich"


def _with_exponential_conductances(equations: str, **rest: str) -> Tree:
    """Define a leaky neuron. Its further `equations` give a current `I_own`, which flows in."""
    return {
        "equations": f"""
            dV_m/dt = (g_L*(E_L - V_m) + I_syn + I_own + I_e + I_stim) / C_m if not_refractory else 0 : mV
            I_syn = g_ex*(E_ex - V_m) + g_in*(E_in - V_m) : pA
            dg_ex/dt = -g_ex/tau_syn_ex : nS
            dg_in/dt = -g_in/tau_syn_in : nS
            {equations}""",
        "receptors": {"positive": "g_ex += weight", "negative": "g_in -= weight"},
        "update": HELD_AT_RESET,
        "refractory": "t_ref",
        **rest,
    }


class IF_cond_exp_gsfa_grr(Neuron, cells.IF_cond_exp_gsfa_grr):
    """Leaky integrate-and-fire, with conductances for adaptation and relative refractoriness."""

    native_model = "IF_cond_exp_gsfa_grr"

    def native_definition(self) -> Tree:
        """Return the equations of Muller et al. (2007)."""
        return _with_exponential_conductances(
            """I_own = g_s*(e_rev_sfa - V_m) + g_r*(e_rev_rr - V_m) : pA
            dg_s/dt = -g_s/tau_sfa : nS
            dg_r/dt = -g_r/tau_rr : nS""",
            threshold="V_m >= V_th",
            reset="V_m = V_reset; g_s += q_sfa; g_r += q_rr",
        )


class GIF_cond_exp(Neuron, cells.GIF_cond_exp):
    """The generalized integrate-and-fire neuron, which fires at random near a threshold that moves."""

    native_model = "GIF_cond_exp"
    derived_variables: ClassVar = {"i_eta": "", "v_t": "v_t_star"}

    def native_definition(self) -> Tree:
        """Return the equations of Mensi et al. (2012) and Pozzorini et al. (2015)."""
        definition = _with_exponential_conductances(
            """I_own = -i_eta : pA
            i_eta = sum(eta[i]) : pA
            v_t = v_t_star + sum(gamma[j]) : mV
            deta[i]/dt = -eta[i]/tau_eta[i] : pA
            dgamma[j]/dt = -gamma[j]/tau_gamma[j] : mV""",
            threshold="rand() < -expm1(-lambda0*Hz * exp((V_m - v_t)/delta_v) * dt)",
            reset="V_m = V_reset; eta[i] += a_eta[i]; gamma[j] += a_gamma[j]",
        )
        return {
            **definition,
            "params": {it: [] for it in ("a_eta[i]", "tau_eta[i]", "a_gamma[j]", "tau_gamma[j]")},
        }
