#!/usr/bin/env python3
"""An eye that follows a moving target, in a closed loop with a spiking network.

Every 10 ms, the target's place on the retina sets the rates of 200 receptors. Those on either side excite one
pool of motor neurons, the pools inhibit each other, and the difference of their spikes turns the eye.
"""

import matplotlib.pyplot as plt
import numpy as np
from numpy.typing import NDArray

import ranvier as rv

STEP_MS = 10
DEGREES_A_SPIKE = 0.02
# The angle from the line of sight at which each receptor responds best.
PREFERRED = np.linspace(-40, 40, 200)


def follow(target: NDArray[np.float64]) -> tuple[NDArray[np.float64], rv.Run]:
    """Return the angle of the eye after each step, for a target that has these angles."""
    model = rv.Model("pursuit")
    retina = model.add_poisson_source("retina", len(PREFERRED), rate=0)
    left, right = (model.add_population(it, 200, poisson=rv.Poisson(8000, 21)) for it in ("left", "right"))
    for pool, other, side in (left, right, -1), (right, left, 1):
        # The further out a receptor lies, the harder it pulls.
        pull = 12 * np.sqrt(np.maximum(side * PREFERRED, 0))
        model.connect(retina, pool, weight=np.tile(pull, (pool.size, 1)), delay=1)
        model.connect(pool, other, rv.FixedIndegree(20), weight=-30, delay=1)

    eye = [0.0]
    with rv.Simulation(model) as simulation:
        for angle in target:
            simulation.set(retina, rate=100 * np.exp(-(((angle - eye[-1] - PREFERRED) / 3) ** 2)))
            spikes = simulation.advance(STEP_MS)
            eye.append(eye[-1] + DEGREES_A_SPIKE * (len(spikes.of(right)) - len(spikes.of(left))))
    return np.array(eye[1:]), simulation.results


def main() -> None:
    """Follow a target that swings and then jumps, and draw the outcome."""
    times = np.arange(0, 4000, STEP_MS)
    target = np.where(times < 2500, 20 * np.sin(2 * np.pi * times / 2000), -10)
    eye, run = follow(target)
    print(f"The eye was {np.median(abs(eye - target)):.1f} degrees off, in the median.")

    _, (top, bottom) = plt.subplots(2, sharex=True, figsize=(9, 4.8), layout="constrained")
    rv.plot.raster(run, start=0, neurons=600, ax=top).set_xlabel("")
    bottom.plot(times, target, label="target")
    bottom.plot(times + STEP_MS, eye, label="eye")
    bottom.set(xlabel="time (ms)", ylabel="angle (degrees)")
    bottom.legend(frameon=False)


if __name__ == "__main__":
    main()
    plt.show()
