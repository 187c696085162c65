"""Time synapses that act on a clock: what `normalise` adds to a run, and clock-driven ones beside Brian 2.

    python -m tools.benchmarks.passes normalise [--threads 4] [--neurons 4000]
    python -m tools.benchmarks.passes stepped [--threads 1] [--neurons 200] [--brian PYTHON]

`PYTHON` is an interpreter that has Brian. Its C++ mode is timed without the compiler, on as many threads.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

ROOT = Path(__file__).parents[2]
REPEATS = 3
OWN_RULE = {
    "equations": "w : pA; dk/dt = -k/(20*ms) : 1; dm/dt = -m/(20*ms) : 1",
    "on_pre": "w -= 0.0105*m*pA; k += 1",
    "on_post": "w += 0.01*k*pA; m += 1",
    "weights": {"min": 0, "max": 60},
}
NEURON = "dv/dt = (-49*mV - v + g*(0*mV - v) + u)/(20*ms) : volt\ng : 1\ndu/dt = -u/(5*ms) : volt"
THRESHOLD, RESET, INITIAL = "v > -50*mV", "v = -80*mV", "-80*mV + 30*mV*rand()"
P, WEIGHT = 0.2, 1e-6
STEPPED = {
    "nmda": {
        "equations": """
            w : 1
            ds/dt = -s/(100*ms) + 0.5*x*(1 - s)/ms : 1 (clock-driven)
            dx/dt = -x/(2*ms) : 1 (clock-driven)
            g_post = w*s : 1 (summed)""",
        "on_pre": "x += 1",
    },
    "calcium": {
        "equations": """
            dw/dt = (-w*(1 - w)*(0.5 - w) + 320*(1 - w)*int(c > 1.3) - 200*w*int(c > 1))/(150*second)
                : 1 (clock-driven)
            dc/dt = -c/(20*ms) : 1 (clock-driven)""",
        "on_pre": "c += 1; u_post += w*uvolt",
        "on_post": "c += 2",
    },
}


def learning_network(neurons: int, keys: dict[str, Any]) -> dict[str, Any]:
    cells: dict[str, Any] = {
        "model": "iaf_psc_exp",
        "initial": {"V_m": {"uniform": {"min": -70, "max": -55}}},
    }
    cells["poisson"] = [{"rate": 8000, "weight": 22}]
    wiring = {"rule": {"pairwise_bernoulli": min(1, 800 / neurons)}, "weight": 10, "delay": 1}
    return {
        "synapse_models": {"own": OWN_RULE, "lazy": OWN_RULE | {"lazy": True}},
        "populations": [
            {"name": "E", "size": neurons, **cells},
            {"name": "I", "size": neurons // 4, **cells},
        ],
        "projections": [
            {"source": "E", "target": "E", **wiring, **keys},
            {"source": "E", "target": "I", **wiring},
            {"source": "I", "target": ["E", "I"], **wiring, "weight": -90},
        ],
    }


def stepped_network(neurons: int, name: str) -> dict[str, Any]:
    neuron = {"equations": NEURON, "threshold": THRESHOLD, "reset": RESET, "initial": f"v = {INITIAL}"}
    wiring = {"rule": {"pairwise_bernoulli": P}, "weight": WEIGHT, "delay": 1, "axonal_delay": 1}
    return {
        "neuron_models": {"cell": neuron | {"method": "euler", "receptors": {"jump": "u += weight"}}},
        "synapse_models": {name: STEPPED[name] | {"method": "euler", "weights": {"min": 0, "max": 1}}},
        "populations": [{"name": "E", "size": neurons, "model": "cell"}],
        "projections": [{"source": "E", "target": "E", "synapse_model": name, **wiring}],
    }


def in_ranvier(network: dict[str, Any], options: argparse.Namespace) -> tuple[float, float]:
    """Return the seconds for a biological one, and the megabytes of the store."""
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "model.json").write_text(json.dumps(network))
        command = [options.program, "run", "model.json", "--out=store", "--json", "--progress=none"]
        command += [f"--duration={options.duration}", "--ranks=1", f"--threads={options.threads}"]
        summary = json.loads(subprocess.check_output(command, cwd=folder).splitlines()[-1])
        files = [it for it in Path(folder, "store").rglob("*") if it.is_file()]
        return summary["wall_s_per_bio_s"], sum(it.stat().st_size for it in files) / 1e6


def in_brian(name: str, options: argparse.Namespace) -> float:
    """Return the seconds for a biological one."""
    import brian2 as b2

    with tempfile.TemporaryDirectory() as folder:
        b2.set_device("cpp_standalone", directory=folder)
        b2.prefs.devices.cpp_standalone.openmp_threads = options.threads if options.threads > 1 else 0
        cells = b2.NeuronGroup(options.neurons, NEURON, threshold=THRESHOLD, reset=RESET, method="euler")
        cells.v, texts = INITIAL, dict(STEPPED[name])
        synapses = b2.Synapses(cells, cells, texts.pop("equations"), delay=b2.ms, method="euler", **texts)
        synapses.connect(p=P)
        synapses.w = WEIGHT
        b2.Network(cells, synapses).run(options.duration * b2.ms)
        return float(b2.device._last_run_time * 1000 / options.duration)


def spread(times: list[float]) -> str:
    return f"{statistics.median(times):.3f} ({min(times):.3f} to {max(times):.3f})"


def normalise(options: argparse.Namespace) -> None:
    built_in: dict[str, Any] = {"synapse_model": "stdp_triplet_synapse", "params": {"Wmax": 60}}
    for rule in built_in, {"synapse_model": "own"}, {"synapse_model": "lazy"}:
        variants: dict[str, Any] = {"none": {}} | {
            it: {"normalise": {"every": 20, "method": it}} for it in ("divide", "subtract")
        }
        networks = [learning_network(options.neurons, rule | it) for it in variants.values()]
        runs = [[in_ranvier(it, options) for it in networks] for _ in range(REPEATS)]
        for name, own in zip(variants, zip(*runs, strict=True), strict=True):
            print(f"{rule['synapse_model']}, {name}: {spread([it[0] for it in own])}, {own[0][1]:.1f} MB")


def stepped(options: argparse.Namespace) -> None:
    for name in STEPPED:
        ours, theirs = [], []
        for _ in range(REPEATS):
            ours.append(in_ranvier(stepped_network(options.neurons, name), options)[0])
            if options.brian:
                command = [options.brian, "-m", __spec__.name, *sys.argv[1:], f"--only-brian={name}"]
                theirs.append(float(subprocess.check_output(command, cwd=ROOT)))
        each_ns = statistics.median(ours) * 1e5 * options.threads / (P * options.neurons**2)
        print(f"{name}: {spread(ours)}, {each_ns:.2f} ns a synapse and step", end="")
        print(f"; Brian {spread(theirs)}" if theirs else "")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("subject", choices=["normalise", "stepped"])
    parser.add_argument("--neurons", type=int)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--duration", type=float, default=1000, help="in ms")
    parser.add_argument(
        "--program", type=lambda it: Path(it).resolve(), default=ROOT / "target/release/ranvier"
    )
    parser.add_argument("--brian")
    parser.add_argument("--only-brian", help=argparse.SUPPRESS)
    options = parser.parse_args()
    options.neurons = options.neurons or (4000 if options.subject == "normalise" else 200)
    if options.only_brian:
        print(in_brian(options.only_brian, options))
    else:
        print("seconds for a biological second:")
        (normalise if options.subject == "normalise" else stepped)(options)


if __name__ == "__main__":
    main()
