"""PyNN's types of synapses, each as one of Ranvier's synapse models."""

from __future__ import annotations

from collections.abc import Mapping
from copy import deepcopy
from typing import Any, ClassVar

import numpy as np
from numpy.typing import NDArray
from pyNN.errors import InvalidParameterValueError
from pyNN.standardmodels import synapses

from ranvier._tree import Tree
from ranvier.pynn import differences, simulator
from ranvier.pynn.distributions import Shared, native_value
from ranvier.pynn.protocols import Population
from ranvier.pynn.unsupported import refuse
from ranvier.pynn.values import Untranslated, untranslated

__all__ = [
    "AdditivePotentiationMultiplicativeDepression",
    "AdditiveWeightDependence",
    "GutigWeightDependence",
    "MultiplicativeWeightDependence",
    "STDPMechanism",
    "SimpleStochasticSynapse",
    "SpikePairRule",
    "StaticSynapse",
    "TsodyksMarkramSynapse",
]


class Synapse(Untranslated):
    """What a synapse type tells about itself when a model is made. PyNN's class provides the rest."""

    # Besides the weight and the delay, the ranks can draw these parameters. Each has its native name.
    drawable: ClassVar[dict[str, str]] = {}
    learns: ClassVar[bool] = False
    # Besides the delay, a run cannot change these.
    fixed: ClassVar[tuple[str, ...]] = ()
    # While PyNN makes a list, the parameters with the generators of that projection.
    to_draw: Any = None

    @property
    def native_parameters(self) -> Any:
        """A copy of the parameters, from which a connector takes its values."""
        return super().native_parameters if self.to_draw is None else deepcopy(self.to_draw)  # type: ignore[misc]

    def check(self, name: str, values: NDArray[np.float64]) -> None:
        """Refuse values of a parameter that cannot be translated."""

    def native_keys(self, values: Mapping[str, Any], factor: float) -> Tree:
        """Return a projection's `synapse_model` and `params`. `factor` turns a weight into a native one."""
        return {}

    def from_targets(self, population: Population, receptor_type: str) -> dict[str, NDArray[np.float64]]:
        """Return the parameters that synapses take from their targets, each with a value by neuron."""
        return {}

    def _get_minimum_delay(self) -> float:
        return simulator.state.min_delay


class StaticSynapse(Synapse, synapses.StaticSynapse):
    """A fixed weight and a delay."""


class SimpleStochasticSynapse(Synapse, synapses.SimpleStochasticSynapse):
    """Passes each spike on with the probability `p`."""

    def check(self, name: str, values: NDArray[np.float64]) -> None:
        """Refuse what is no probability."""
        if name == "p" and not np.all((values >= 0) & (values <= 1)):
            raise InvalidParameterValueError("p must lie between 0 and 1")

    def native_keys(self, values: Mapping[str, Shared], factor: float) -> Tree:
        """Return NEST's names for it."""
        return {"synapse_model": "bernoulli_synapse", "params": {"p_transmit": values["p"]}}


class TsodyksMarkramSynapse(Synapse, synapses.TsodyksMarkramSynapse):
    """Short-term depression and facilitation."""

    drawable: ClassVar = {"U": "U", "tau_rec": "tau_rec", "tau_facil": "tau_fac"}
    fixed = tuple(drawable)

    def native_keys(self, values: Mapping[str, Shared], factor: float) -> Tree:
        """Return NEST's names for it."""
        names = self.drawable | {"tau_psc": "tau_psc"}
        params = {native: native_value(values[name]) for name, native in names.items()}
        return {"synapse_model": "tsodyks_synapse", "params": params}

    def from_targets(self, population: Population, receptor_type: str) -> dict[str, NDArray[np.float64]]:
        """Resources stay active while the target's response lasts. A jump of the voltage takes no time."""
        standard = "tau_syn_I" if receptor_type == "inhibitory" else "tau_syn_E"
        names = (f"{receptor_type}.tau_syn", f"{receptor_type}.tau_decay", standard)
        found = (population.parameters[it] for it in names if it in population.parameters)
        return {"tau_psc": next(found, np.full(population.size, 1e-9))}


class STDPMechanism(Synapse, synapses.STDPMechanism):
    """Spike-timing-dependent plasticity, in which all of the delay is dendritic."""

    learns, fixed = True, ("tau_plus", "tau_minus", "w_max")

    def check(self, name: str, values: NDArray[np.float64]) -> None:
        """Refuse what NEST's rule lacks."""
        if name == "dendritic_delay_fraction" and np.any(values != 1):
            refuse("axonal delays in STDP", "Give dendritic_delay_fraction=1, as with NEST.")
        if name == "w_min" and values.any():
            refuse(
                "STDP with a w_min other than 0", "For negative weights, make w_max negative, as with NEST."
            )
        if name in ("A_plus", "A_minus") and np.any(values < 0):
            refuse("STDP with a negative A_plus or A_minus", "Both are sizes, so give 0 or more.")
        differences.check_learning(name, values)

    def native_keys(self, values: Mapping[str, Any], factor: float) -> Tree:
        """Return NEST's names for it."""
        # NEST's rate of depression is a multiple of that of potentiation, which therefore cannot quite be 0.
        rate = max(values["A_plus"], 1e-12 * values["A_minus"])
        params = {
            "lambda": rate,
            "alpha": values["A_minus"] / rate if rate else 0,
            "tau_plus": values["tau_plus"],
            "Wmax": values["w_max"] * factor,
            **{name: values.get(name, it) for name, it in self.weight_dependence.exponents.items()},
        }
        return {"synapse_model": "stdp_synapse", "params": params}

    def _build_translations(self) -> None:
        if not (
            isinstance(self.timing_dependence, SpikePairRule) and hasattr(self.weight_dependence, "exponents")
        ):
            refuse("this STDPMechanism", "Give it a SpikePairRule and a weight dependence from ranvier.pynn.")
        self.translations = untranslated(self.get_parameter_names())


class SpikePairRule(Untranslated, synapses.SpikePairRule):
    """Each pair of a presynaptic and a postsynaptic spike counts, by an exponential of their distance."""


class AdditiveWeightDependence(Untranslated, synapses.AdditiveWeightDependence):
    """A change does not depend on the weight."""

    exponents: ClassVar = {"mu_plus": 0, "mu_minus": 0}


class MultiplicativeWeightDependence(Untranslated, synapses.MultiplicativeWeightDependence):
    """A change is in proportion to the distance from the bound that it moves towards."""

    exponents: ClassVar = {"mu_plus": 1, "mu_minus": 1}


class AdditivePotentiationMultiplicativeDepression(
    Untranslated, synapses.AdditivePotentiationMultiplicativeDepression
):
    """Only depression is in proportion to the weight."""

    exponents: ClassVar = {"mu_plus": 0, "mu_minus": 1}


class GutigWeightDependence(Untranslated, synapses.GutigWeightDependence):
    """A change follows a power of the distance from the bound. The exponents are parameters."""

    exponents: ClassVar = {"mu_plus": None, "mu_minus": None}
