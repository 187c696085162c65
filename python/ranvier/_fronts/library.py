"""The names and defaults of the neuron and synapse models that come with Ranvier."""

from functools import cache

from ranvier import _native
from ranvier._tree import Tree, parse


@cache
def library_neurons() -> Tree:
    """Return the parameters that each neuron model declares."""
    return parse(_native.neuron_models())


@cache
def library_synapses() -> Tree:
    """Return for each synapse model whether it `learns`, its `params`, and any `definition` as equations."""
    return parse(_native.synapse_models())
