"""The rates and the currents of generators, as functions of time.

NEST gives what a generator sends in a step the *stamp* of that step's end, as it does with spikes. All steps
here are such stamps. A generator is a dictionary of its properties.
"""

from __future__ import annotations

from typing import Any

import numpy as np

from ranvier._fronts.spelling import by_neuron
from ranvier._tree import Tree
from ranvier.nest._arrays import Floats, Ints
from ranvier.nest._catalog import Model, Role
from ranvier.nest._errors import NESTErrors
from ranvier.nest._network import Network
from ranvier.nest._nodes import Block

STRENGTHS = {"poisson_generator": "rate", "dc_generator": "amplitude", "noise_generator": "mean"}
"""The property that is a plain factor of a steady signal. Generators that differ only in it are alike."""

_SCHEDULED = {"inhomogeneous_poisson_generator": "rate", "step_current_generator": "amplitude"}
_NO_SCHEDULE = np.zeros(1, np.int64), np.zeros(1)


def strengths(block: Block, indices: Ints) -> Floats:
    """Return the factor of each generator's signal."""
    name = STRENGTHS.get(block.model.base)
    return block.column(name, indices) if name else np.ones(len(indices))


def stamps(network: Network, model: Model, generator: Tree) -> range:
    """Return the stamps of all that a generator of currents or of random spikes sends."""
    start, stop = network.active_span(generator)
    return range(max(start, 1), stop) if model.role == Role.CURRENT_GENERATOR else range(start + 2, stop + 2)


def update_schedules(network: Network, block: Block, indices: Ints) -> None:
    """Work out the `_schedule` of these generators. Until its first new time, each keeps its value."""
    if not (name := _SCHEDULED.get(block.model.base)):
        return
    block.values.setdefault("_schedule", _NO_SCHEDULE)
    for places, generator in list(block.alike(indices)):
        values, (old_steps, old_values) = generator[f"{name}_values"], generator["_schedule"]
        steps = network.steps(
            f"one of the {name}_times", generator[f"{name}_times"], rounds_up=generator["allow_offgrid_times"]
        )
        if len(steps) != len(values) or (np.diff(steps, prepend=0) <= 0).any():
            raise NESTErrors.BadProperty(
                f"{name}_times must lie after 0 and rise, and each needs one of the {name}_values"
            )
        held, is_ahead = old_values[old_steps.searchsorted(network.step, "right") - 1], steps > network.step
        schedule = np.append(network.step, steps[is_ahead]), np.append(held, values[is_ahead])
        block.put("_schedule", indices[places], schedule)


def sampled(model: Model, generator: Tree, steps: Ints, dt: float) -> Floats:
    """Return its signal at these stamps, without its strength, its `start` and its `stop`."""
    if model.base in _SCHEDULED:
        times, values = generator["_schedule"]
        return np.asarray(values[times.searchsorted(steps, "right") - 1])
    if model.base in STRENGTHS:
        return np.ones(len(steps))
    angles = 2 * np.pi * generator["frequency"] * (steps * dt) / 1000 + np.radians(generator["phase"])
    values = _middle(generator) + generator["amplitude"] * np.sin(angles)
    return np.asarray(values if model.role == Role.CURRENT_GENERATOR else np.maximum(values, 0))


def native(model: Model, generator: Tree, factors: Floats, lag: int, dt: float) -> Any:
    """Spell its signal times a factor for each neuron. The step that begins at `stamp + lag` gets a value."""
    factor = np.asarray(by_neuron(factors))
    if model.base in _SCHEDULED:
        times, values = generator["_schedule"]
        return {"times": ((times + lag) * dt).tolist(), "values": np.multiply.outer(values, factor).tolist()}
    if model.base in STRENGTHS:
        return factor.tolist()
    sizes = {"offset": _middle(generator), "amplitude": generator["amplitude"]}
    phase = generator["phase"] - 360 * generator["frequency"] * (lag * dt) / 1000
    timing = {"frequency": generator["frequency"], "phase": phase}
    return {"sine": {name: (factor * it).tolist() for name, it in sizes.items()} | timing}


def _middle(generator: Tree) -> float:
    return float(generator["offset" if "offset" in generator else "rate"])
