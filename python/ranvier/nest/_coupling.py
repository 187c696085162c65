"""NEST's gap junctions and rate connections, with the timing that they have without waveform relaxation.

NEST's neuron sends its value when a step ends, so nothing arrives in the first step, and a value that the
script sets is not seen until a step later. The library's synapses read the present value. So a script's
neurons get variables that hold what NEST's would have sent, and its synapses read those.
"""

from __future__ import annotations

from typing import Any

from ranvier import _native
from ranvier._fronts.library import library_neurons
from ranvier._tree import Tree, parse
from ranvier.nest._differences import Difference
from ranvier.nest._errors import NESTErrors

GAP, INSTANT, DELAYED = "gap_junction", "rate_connection_instantaneous", "rate_connection_delayed"
SYNAPSES = GAP, INSTANT, DELAYED
"""NEST's names of the synapse models."""

WITHOUT_DELAY = GAP, INSTANT
"""Those that NEST gives no delay."""

_GAP_NEURON = "hh_psc_alpha_gap"
_TERMS = {
    # NEST holds the neighbours' voltages during a step, and lets the neuron's own go on changing.
    GAP: "w : nS\ngap_g_post = w*has_sent_pre : nS (summed)\ngap_I_post = w*sent_V_m_pre : pA (summed)",
    INSTANT: "w : pA\nI_stim_post = w*rate_at_end_pre : pA (summed)",
    DELAYED: "w : pA\nI_stim_post = w*rate_at_start_pre : pA (summed)",
}


def is_rate_unit(base: str) -> bool:
    """Tell whether the neurons of this model have a rate in the place of spikes."""
    return base.endswith("_rate_ipn") and base in library_neurons()


def neuron_model(base: str) -> Tree | None:
    """Return what takes the place of this model of the library, if NEST can couple its neurons."""
    if not (is_rate_unit(base) or base == _GAP_NEURON):
        return None
    model: Tree = parse(_native.neuron_definition(base))
    if base == _GAP_NEURON:
        model["equations"] = model["equations"].replace("I_stim", "I_stim + (gap_I - gap_g*V_m)")
        model["equations"] += "gap_g : nS\ngap_I : pA\nhas_sent : 1\nsent_V_m : mV"
        model["update"] = "has_sent = 1; sent_V_m = V_m"
    else:
        model["equations"] += "rate_at_start : 1\nrate_at_end : 1"
        model["update"] += "rate_at_start = previous(rate); rate_at_end = rate"
    return model


def synapse_models(projections: list[Tree]) -> Tree:
    """Return those that the `model_keys` of some projections name."""
    used = {it.get("synapse_model") for it in projections}
    return {f"nest_{base}": {"equations": terms} for base, terms in _TERMS.items() if f"nest_{base}" in used}


def model_keys(base: str, *, uses_wfr: bool) -> Tree:
    """Spell one of the `SYNAPSES` for a projection. Waveform relaxation comes closest to the library's."""
    if base == DELAYED:
        return {"synapse_model": f"nest_{base}"}
    of_library = GAP if base == GAP else "rate_connection"
    return {"synapse_model": of_library if uses_wfr else f"nest_{base}", "value_delay": 0}


def native_delay(base: str, steps: Any) -> Any:
    """Return the delays that stand for NEST's. The `rate_at_start` of a step is a step old when it leaves."""
    return steps - 1 if base == DELAYED else steps


def check_models(source: Any, synapse: Any, target: Any, *, is_meter: bool) -> None:
    """Refuse a synapse model whose values these models do not send or take."""
    ends = source.base, target.base
    if synapse.base == GAP:
        fits = ends == (_GAP_NEURON, _GAP_NEURON)
    elif synapse.base in SYNAPSES:
        fits = all(map(is_rate_unit, ends))
    else:
        fits = is_meter or not any(map(is_rate_unit, ends))
    if not fits:
        raise NESTErrors.IllegalConnection(
            f"a {synapse.name} cannot lead from a {source.name} to a {target.name}; a gap_junction joins "
            f"two {_GAP_NEURON}, and rate neurons are joined by a {INSTANT} or a {DELAYED}"
        )


def check_connect(base: str, *, is_symmetric: bool, uses_wfr: bool) -> None:
    """Check a call of `Connect` with this synapse model."""
    if base == GAP and not is_symmetric:
        raise NESTErrors.BadProperty(
            "a gap_junction goes both ways; give make_symmetric, or connect one collection all_to_all "
            "with itself and with one weight"
        )
    if base in WITHOUT_DELAY and uses_wfr:
        Difference.WAVEFORM_RELAXATION.report(model=base)
