#!/usr/bin/env python3
"""Print the Halvard lab's model of 32 areas: one near 40 Hz beside 31 near 2 Hz.

Areas differ in size and lie on a sheet. A neuron takes 60% of its inputs from its own
area and the rest from the 12 nearest, fewer with distance. Mean-field theory sets each
area's constant current so that the wanted rates are a fixed point at any size.
Needs NumPy and SciPy.
"""

import argparse
import json
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy import integrate, optimize, special

Json = dict[str, Any]

AREAS = 32
NEIGHBOURS = 12
LOCAL_SHARE = 0.6
EXCITATORY_SHARE = 0.8
INHIBITORY_GAIN = 6.0
SHEET_MM = (60, 40)
DECAY_PER_MM = 0.11
CONDUCTION_MM_PER_MS = 3.5

QUIET_HZ = 2.0
HOT_HZ = 35.0  # The theory reads low for the busy area: this gives about 40.
HOT_AREA = 7

NEURON = {
    "C_m": 250.0,
    "tau_m": 10.0,
    "tau_syn_ex": 0.5,
    "tau_syn_in": 0.5,
    "t_ref": 2.0,
    "E_L": -65.0,
    "V_reset": -65.0,
    "V_th": -50.0,
}
DRIVE = {"rate": 16000.0, "weight": 87.8}
THRESHOLD_MV = NEURON["V_th"] - NEURON["E_L"]


@dataclass(frozen=True)
class Afferent:
    """What each neuron of an area receives from one population."""

    area: int
    kind: str
    indegree: float
    weight_pa: float
    delay: Json

    def projection(self, target: str, size: int) -> Json:
        """Return the projection that gives this to a population."""
        keep_sign = {"min" if self.weight_pa > 0 else "max": 0}
        return {
            "source": name(self.area, self.kind),
            "target": target,
            "rule": {"fixed_total_number": round(self.indegree * size)},
            "weight": normal(self.weight_pa, 0.1, **keep_sign),
            "delay": self.delay,
        }


def name(area: int, kind: str) -> str:
    """Return a population's name, such as A07/E."""
    return f"A{area:02}/{kind}"


def wanted_hz(area: int) -> float:
    """Return the rate that the theory is to give an area."""
    return HOT_HZ if area % AREAS == HOT_AREA else QUIET_HZ


def normal(mean: float, spread: float, **bounds: float) -> Json:
    """Return a normal distribution whose deviation is a share of its mean."""
    table = {"mean": mean, "std": abs(mean) * spread, **bounds}
    return {"normal": {key: round(float(x), 3) for key, x in table.items()}}


def afferents(area: int, place_mm: NDArray[Any], indegree: int) -> list[Afferent]:
    """Return an area's inputs: its own two populations, then its neighbours."""
    weight_pa = 10.0 * np.sqrt(10000 / indegree)
    local = LOCAL_SHARE * indegree
    excitatory, inhibitory = local * EXCITATORY_SHARE, local * (1 - EXCITATORY_SHARE)
    inhibitory_pa = -INHIBITORY_GAIN * weight_pa
    found = [
        Afferent(area, "E", excitatory, weight_pa, normal(1.5, 0.5, min=0.05)),
        Afferent(area, "I", inhibitory, inhibitory_pa, normal(0.75, 0.5, min=0.05)),
    ]
    distance_mm = np.linalg.norm(place_mm - place_mm[area], axis=1)
    nearest = np.argsort(distance_mm)[1 : NEIGHBOURS + 1]
    pull = np.exp(-DECAY_PER_MM * distance_mm[nearest])
    for other, share in zip(nearest, pull / pull.sum(), strict=True):
        delay = normal(2 + distance_mm[other] / CONDUCTION_MM_PER_MS, 0.5, min=1)
        distant = (indegree - local) * share
        found.append(Afferent(other, "E", distant, weight_pa / 4, delay))
    return found


def siegert_hz(mean_mv: float, sigma_mv: float) -> float:
    """Return the rate under Gaussian input, after Fourcaud and Brunel (2002)."""
    shift = 1.0326 * np.sqrt(NEURON["tau_syn_ex"] / NEURON["tau_m"])
    low, high = -mean_mv / sigma_mv + shift, (THRESHOLD_MV - mean_mv) / sigma_mv + shift
    passage = np.sqrt(np.pi) * integrate.quad(special.erfcx, -high, -low)[0]
    return float(1000 / (NEURON["t_ref"] + NEURON["tau_m"] * passage))


def current_pa(rate_hz: float, inputs: list[Afferent]) -> float:
    """Return the constant current with which a neuron fires at this rate."""
    events = [(a.indegree * wanted_hz(a.area), a.weight_pa) for a in inputs]
    events.append((DRIVE["rate"], DRIVE["weight"]))
    tau_s, mv_per_pa = NEURON["tau_m"] / 1000, NEURON["tau_syn_ex"] / NEURON["C_m"]
    mean_mv = tau_s * sum(hz * pa * mv_per_pa for hz, pa in events)
    sigma_mv = np.sqrt(tau_s * sum(hz * (pa * mv_per_pa) ** 2 for hz, pa in events))
    needed_mv = optimize.brentq(
        lambda mv: siegert_hz(mv, sigma_mv) - rate_hz, THRESHOLD_MV - 5 * sigma_mv, 60
    )
    return (needed_mv - mean_mv) * NEURON["C_m"] / NEURON["tau_m"]


def model(neurons: int, indegree: int, areas: int) -> Json:
    """Return the model. More neurons make larger areas, and more areas a larger sheet."""
    rng = np.random.RandomState(2027)  # Unlike Generator, its stream is frozen.
    shares = rng.lognormal(0, 0.3, areas)
    sizes = np.diff(np.round(np.cumsum([0, *shares]) / shares.sum() * neurons))
    place_mm = rng.uniform(0, SHEET_MM, (areas, 2)) * np.sqrt(areas / AREAS)

    populations, projections = [], []
    for area, area_size in enumerate(map(int, sizes)):
        inputs = afferents(area, place_mm, indegree)
        params = {**NEURON, "I_e": round(current_pa(wanted_hz(area), inputs), 2)}
        excitatory = round(area_size * EXCITATORY_SHARE)
        for kind, size in ("E", excitatory), ("I", area_size - excitatory):
            populations.append(
                {
                    "name": name(area, kind),
                    "size": size,
                    "model": "iaf_psc_exp",
                    "params": params,
                    "initial": {"V_m": {"normal": {"mean": -62, "std": 5}}},
                    "poisson": [DRIVE],
                }
            )
            projections += [a.projection(name(area, kind), size) for a in inputs]
    return {
        "name": f"halvard-{neurons}x{indegree}",
        "dt": 0.1,
        "populations": populations,
        "projections": projections,
    }


def main() -> None:
    """Print the model as JSON, with a line for each population and projection."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--neurons", type=int, default=8_000_000)
    parser.add_argument("--indegree", type=int, default=10_000)
    parser.add_argument("--areas", type=int, default=AREAS, help="one in 32 is busy")
    text = json.dumps(model(**vars(parser.parse_args())))
    for opening in '{"name": "A', '{"source"':
        text = text.replace(f" {opening}", opening).replace(opening, f"\n{opening}")
    print(text)


if __name__ == "__main__":
    main()
