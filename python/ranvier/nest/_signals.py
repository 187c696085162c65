"""The rates and the currents of generators, as functions of time.

NEST gives what a generator sends in a step the *stamp* of that step's end, as it does with spikes. All steps
here are such stamps. A generator is a dictionary of its properties.
"""

from __future__ import annotations

from typing import Any

import numpy as np

from ranvier._fronts import portable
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
# These are on for a whole slice of `min_delay`, if they are on so many steps after its beginning.
_BY_SLICE = {"mip_generator": 0, "pulsepacket_generator": 2}
_NO_SCHEDULE = np.zeros(1, np.int64), np.zeros(1)


def strengths(block: Block, indices: Ints) -> Floats:
    """Return the factor of each generator's signal."""
    name = STRENGTHS.get(block.model.base)
    return block.column(name, indices) if name else np.ones(len(indices))


def stamps(network: Network, model: Model, generator: Tree) -> range:
    """Return the stamps of all that a generator of currents or of random spikes sends."""
    start, stop = network.active_span(generator)
    if (lead := _BY_SLICE.get(model.base)) is not None:
        length = network.delay_extremes[0]
        return range(*(((it - lead) // length + 1) * length + 1 for it in (start, stop)))
    is_like_a_current = model.role == Role.CURRENT_GENERATOR or model.base == "sinusoidal_poisson_generator"
    return range(max(start, 1), stop) if is_like_a_current else range(start + 2, stop + 2)


def peak_rates(block: Block, indices: Ints) -> Floats:
    """Return the highest rate of each of these Poisson generators, in Hz."""
    if "rate_values" in block.values:
        return np.array([it.max(initial=0) for it in block.column("rate_values", indices)])
    swings = np.abs(block.column("amplitude", indices)) if "amplitude" in block.values else 0
    return np.asarray(block.column("rate", indices) + swings)


def update_schedules(network: Network, block: Block, indices: Ints) -> None:
    """Work out the `_schedule` of these generators. Until its first new time, each keeps its value."""
    if not (name := _SCHEDULED.get(block.model.base)):
        return
    block.values.setdefault("_schedule", _NO_SCHEDULE)
    for places, generator in list(block.alike(indices)):
        values, (old_steps, old_values) = generator[f"{name}_values"], generator["_schedule"]
        steps = network.steps(f"one of the {name}_times", generator[f"{name}_times"])
        if len(steps) != len(values) or (np.diff(steps, prepend=0) <= 0).any():
            raise NESTErrors.BadProperty(
                f"{name}_times must lie after 0 and rise, and each needs one of the {name}_values"
            )
        values = np.maximum(values, 0) if name == "rate" else values
        present, is_ahead = old_steps.searchsorted(network.step, "right") - 1, steps > network.step
        steps, values = steps[is_ahead], np.append(old_values[present], values[is_ahead])
        # Generators stay alike as long as they have the very same schedule.
        if not (
            np.array_equal(steps, old_steps[present + 1 :]) and np.array_equal(values, old_values[present:])
        ):
            block.put("_schedule", indices[places], (np.append(network.step, steps), values))


def sampled(model: Model, generator: Tree, steps: Ints, dt: float) -> Floats:
    """Return its signal at these stamps, without its strength, its `start` and its `stop`."""
    if model.base in _SCHEDULED:
        times, values = generator["_schedule"]
        return np.asarray(values[times.searchsorted(steps, "right") - 1])
    if model.base in STRENGTHS:
        return np.ones(len(steps))
    angles = 2 * np.pi * generator["frequency"] * (steps * dt) / 1000 + np.radians(generator["phase"])
    values = _middle(generator) + generator["amplitude"] * portable.sin(angles)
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
