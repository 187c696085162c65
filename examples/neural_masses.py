"""One area of spiking neurons among 30 neural masses.

The masses lie on a ring and excite their neighbours, with delays that grow with distance. The spiking area
takes the place of one more. It gets the rates of the masses beside it as a current, and they get its spikes.
Only the spiking area is stimulated, from 200 ms on.
"""

import matplotlib.pyplot as plt
import numpy as np

import ranvier as rv

MASSES, STIMULUS_MS, DURATION_MS = 30, 200, 600


def build() -> rv.Model:
    """Return the model. The spiking area lies between the last mass and the first."""
    model = rv.Model(name="neural masses")
    masses = model.add_population("masses", MASSES, "wilson_cowan", {"drive_ex": 0.2}, record=["rate"])
    steps_apart = np.abs(np.subtract.outer(range(MASSES), range(MASSES)))
    weights = np.where(steps_apart == 1, 3.0, np.where(steps_apart == 2, 0.3, 0))
    model.connect(masses, masses, weight=weights, delay=4.0 * steps_apart, synapse_model="rate_connection")

    background, start = rv.Poisson(rate=1600, weight=80), rv.Uniform(-70, -55)
    exc = model.add_population("E", 4000, "iaf_psc_exp", V_m=start, poisson=background)
    inh = model.add_population("I", 1000, "iaf_psc_exp", V_m=start, poisson=background)
    model.connect(exc, exc + inh, rv.FixedIndegree(400), weight=10, delay=1.5)
    model.connect(inh, exc + inh, rv.FixedIndegree(100), weight=-80, delay=1)
    model.stimulate(exc, rv.Current(120, start=STIMULUS_MS))

    beside = masses[[0, MASSES - 1]]
    model.connect(beside, exc, rv.AllToAll(), weight=40, delay=4, synapse_model="rate_connection")
    model.connect(exc, beside, rv.FixedIndegree(1000), weight=0.006, delay=4)
    return model


def main() -> rv.Run:
    """Run it, and draw the spikes above the rates."""
    run = rv.run(build(), duration=DURATION_MS)
    _, (top, bottom) = plt.subplots(2, sharex=True, figsize=(9, 5.5), layout="constrained")
    rv.plot.raster(run, ["E", "I"], neurons=500, ax=top)
    extent = 0, DURATION_MS, -0.5, MASSES - 0.5
    rates = run.samples("rate").values.reshape(-1, MASSES)
    image = bottom.imshow(rates.T, aspect="auto", origin="lower", extent=extent)
    bottom.set(xlabel="time (ms)", ylabel="neural mass")
    top.set_xlabel("")
    plt.colorbar(image, label="rate")
    return run


if __name__ == "__main__":
    main()
    plt.show()
