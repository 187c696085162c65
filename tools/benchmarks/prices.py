"""Fit the engine's prices to the times of many networks on this machine.

    python -m tools.benchmarks.prices [--write] [--networks 48] [--first 1] [--jobs N] [--only NAME...]

Each core times a piece of one network after another, so use a quiet machine. Every fourth network is held
out of the fit, and the errors that are printed are theirs.
With `--only`, the other prices stay, and the networks that count only those tell the machine's speed.
`--write` puts the result into the engine's source.
"""

import argparse
import json
import math
import os
import re
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from statistics import median
from typing import Any

from tools.benchmarks import own_rules

ROOT = Path(__file__).parents[2]
SOURCE = ROOT / "crates/engine/src/layout/prices.rs"
PRICE = re.compile(r"(\w+_ns): ([\d.]+),")
# In the fit, each old price weighs as much as this many networks.
INERTIA = 0.2
# The kinds of network with rules as equations: those whose synapses hold only a weight, and those with more.
RULES = {
    "own rules": list(own_rules.OWN_MODELS),
    "equations": ["stdp_nn_symm_synapse", "stdp_nn_restr_synapse", "stdp_dopamine_synapse"],
}

Prices = dict[str, float]


@dataclass
class Time:
    """A measured time, with how often its estimate counts each price."""

    kind: str
    is_held_out: bool
    ns: float
    counts: Prices

    def estimate_ns(self, prices: Prices) -> float:
        return sum(count * prices[name] for name, count in self.counts.items())


def model(kind: str, seed: int) -> dict[str, Any]:
    # In a larger network a source has fewer synapses in the piece.
    neurons = 300_000 * (1, 3, 12)[seed % 3]
    if kind in RULES:
        return own_rules.model(RULES[kind][seed // 3 % len(RULES[kind])], seed, neurons)
    options = ["--learning"] if kind == "plastic" else []
    family = [sys.executable, str(ROOT / "examples/family.py"), str(seed), f"--neurons={neurons}", *options]
    network: dict[str, Any] = json.loads(subprocess.check_output(family))
    return network


def measure(kind: str, seed: int) -> list[Time]:
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        json.dump(model(kind, seed), file)
        file.flush()
        command = [
            ROOT / "target/release/examples/price_counts",
            file.name,
            "stored" if kind == "stored" else "drawn",
        ]
        results = json.loads(subprocess.check_output(list(map(str, command))))
    kinds = [kind, "building"] if kind == "plastic" else [kind]
    return [Time(own, seed % 4 == 0, **result) for own, result in zip(kinds, results, strict=False)]


def fit(times: list[Time], old: Prices, names: list[str]) -> Prices:
    """Least squares of the logarithms, one price at a time. A network that is far off counts less."""
    prices = dict(old)
    for name in names * 300:
        slope, curvature = INERTIA * math.log(old[name] / prices[name]), INERTIA
        for time in (it for it in times if it.counts[name]):
            estimate_ns = time.estimate_ns(prices)
            share, error = time.counts[name] * prices[name] / estimate_ns, math.log(time.ns / estimate_ns)
            weight = 1 / math.hypot(1, error / 0.2)
            slope, curvature = slope + weight * share * error, curvature + weight * share**2
        prices[name] *= math.exp(max(-0.3, min(0.3, slope / curvature)))
    return {name: float(f"{price:.2g}") for name, price in prices.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--write", action="store_true")
    parser.add_argument("--networks", type=int, default=48, help="of each kind; half as many with equations")
    parser.add_argument("--first", type=int, default=1, help="the first seed")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--only", nargs="+", default=[], metavar="NAME", help="the prices to fit")
    arguments = parser.parse_args()
    subprocess.run(
        ["cargo", "build", "--quiet", "--release", "--example", "price_counts"],
        cwd=ROOT,
        check=True,
    )
    cases = [
        (kind, arguments.first + nth)
        for nth in range(arguments.networks)
        for kind in [*RULES, "plastic", "stored", "drawn"]
        if kind not in RULES or nth < arguments.networks / 2
    ]
    with ThreadPoolExecutor(arguments.jobs) as pool:
        times = [time for some in pool.map(lambda case: measure(*case), cases) for time in some]

    old = {name: float(price) for name, price in PRICE.findall(SOURCE.read_text())}
    # `plan` and the balancer measure a machine's speed, so only the prices' proportions are fitted.
    known = [it for it in times if not any(it.counts[name] for name in arguments.only)]
    slowness = median(it.ns / it.estimate_ns(old) for it in known)
    print(f"this machine takes {slowness:.2f} times the estimate")
    times = [replace(it, ns=it.ns / slowness) for it in times]
    new = fit([it for it in times if not it.is_held_out], old, arguments.only or [*old])
    print(*(f"{name} {old[name]} -> {new[name]}" for name in old), sep="\n")
    print("estimate over time: least, median and greatest")
    held_out = defaultdict(list)
    for time in (it for it in times if it.is_held_out):
        held_out[time.kind].append(time)
    for kind, own in held_out.items():
        ratios = [[it.estimate_ns(prices) / it.ns for it in own] for prices in (old, new)]
        print(f"{kind}:", " -> ".join(f"{min(it):.2f} {median(it):.2f} {max(it):.2f}" for it in ratios))
    if arguments.write:
        SOURCE.write_text(PRICE.sub(lambda match: f"{match[1]}: {new[match[1]]},", SOURCE.read_text()))


if __name__ == "__main__":
    main()
