"""What NEST does when properties of a device are set: it checks them, and puts times on the grid."""

from __future__ import annotations

from collections.abc import Callable, Collection
from typing import Any

import numpy as np

from ranvier.nest._errors import NESTErrors, refuse
from ranvier.nest._network import Network
from ranvier.nest._nodes import Block

_LISTS_OF_TIMES = {"spike_times", "rate_times", "amplitude_times"}
_OF_TIMING = {*_LISTS_OF_TIMES, "origin", "start", "stop", "precise_times", "shift_now_spikes"}
_RANGES = {
    **dict.fromkeys(["std", "sdev", "activity", "dead_time"], (0, np.inf)),
    **dict.fromkeys(["p_copy", "relative_amplitude"], (0, 1)),
    **dict.fromkeys(["order", "gamma_shape", "n_proc"], (1, np.inf)),
}


def settle(network: Network, devices: Block, names: Collection[str]) -> None:
    """Refuse the new values of these properties, or make them what NEST would give back."""

    def column(name: str) -> Any:
        return np.asarray(devices.each.get(name, devices.values[name]))

    def require(holds: Any, what: str) -> None:
        if not np.all(holds):
            raise NESTErrors.BadProperty(f"in a {devices.model.name}, {what}")

    for name in names:
        if name in _RANGES:
            low, high = _RANGES[name]
            require((low <= column(name)) & (column(name) <= high), f"{name} must be from {low} to {high}")
        elif name in ("dt", "interval"):
            require(network.steps(f"the {name}", column(name)) > 0, f"{name} must be at least the resolution")
        elif name == "std_mod" and column(name).any():
            refuse("the std_mod of a noise_generator", "set its std between calls of Simulate")
        elif name in _LISTS_OF_TIMES:
            _put_on_grid(network, devices, name)
    if _OF_TIMING.intersection(names):
        for _, device in devices.alike(np.arange(devices.size), but_for=devices.values.keys() - _OF_TIMING):
            _check_times(network, device, names, require)
    if "rate" in devices.values and devices.model.base != "sinusoidal_poisson_generator":
        _check_rate(devices.model.base, column, require, network.dt)


def _check_times(
    network: Network, device: dict[str, Any], names: Collection[str], require: Callable[[Any, str], None]
) -> None:
    network.active_span(device)
    for name in _LISTS_OF_TIMES.intersection(names):
        times = device[name]
        steps = network.steps(f"one of the {name}", times, rounds_up=device.get("precise_times", False))
        if name == "spike_times":
            require(np.diff(times) >= 0, "spike_times must be sorted")
            require(0 not in times or device["shift_now_spikes"], "none of the spike_times can be 0")
            continue
        values = name.replace("times", "values")
        require(np.diff(steps, prepend=0) > 0, f"{name} must lie after 0 and rise")
        require(len(times) == len(device[values]), f"each of the {name} needs one of the {values}")


def _check_rate(
    model: str, column: Callable[[str], Any], require: Callable[[Any, str], None], dt: float
) -> None:
    require((rate := column("rate")) >= 0, "the rate cannot be negative")
    if model == "sinusoidal_gamma_generator":
        require(
            (column("amplitude") >= 0) & (column("amplitude") <= rate), "amplitude must be from 0 to the rate"
        )
    elif model == "ppd_sup_generator":
        require(rate * column("dead_time") < 1000, "the rate must leave room for the dead_time")
    elif model == "gamma_sup_generator":
        require(
            rate * column("gamma_shape") * dt <= 1000, "rate times gamma_shape can be at most 1 in a step"
        )


def _put_on_grid(network: Network, devices: Block, name: str) -> None:
    everyone = np.arange(devices.size)
    flags = (
        devices.column(it, everyone)
        for it in ("allow_offgrid_times", "shift_now_spikes")
        if it in devices.values
    )
    moved = np.flatnonzero(sum(flags))
    for at, device in list(devices.alike(moved)):
        if device.get("precise_times"):
            raise NESTErrors.BadProperty(
                "precise_times goes with neither allow_offgrid_times nor shift_now_spikes"
            )
        steps = network.steps(f"one of the {name}", device[name], rounds_up=device["allow_offgrid_times"])
        if device.get("shift_now_spikes"):
            steps += steps + network.steps("an origin", device["origin"]) == network.step
        devices.put(name, moved[at], steps * network.tics_per_step / network.tics_per_ms)
