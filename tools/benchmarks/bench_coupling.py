"""Time gap junctions and rate units in Ranvier, in Brian 2's C++ mode and in NEST, on the same cores.

    make bench-coupling ARGS='--cores 1 8'

Each round draws a fresh seed, and the simulators take turns. Times are wall seconds for a biological second,
without building or compiling. NEST runs without waveform relaxation, which is its quickest way, and has gap
junctions only between neurons of Hodgkin and Huxley. It solves those adaptively, and the other two by the
exponential Euler method. The activity is a rate in Hz, or for rate units the spread of the last rates.
"""

import argparse
import json
import os
import secrets
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from statistics import median
from typing import Any, NamedTuple

ROOT = Path(__file__).resolve().parents[2]
DT_MS = 0.05


class Case(NamedTuple):
    """A network of `size` neurons with so many inputs each, and how long it is run."""

    model: str
    size: int
    inputs: int
    duration_ms: float


CASES = {
    "few junctions": Case("iaf_psc_delta", 100_000, 6, 100),
    "many junctions": Case("iaf_psc_delta", 10_000, 60, 100),
    "interneurons": Case("hh_psc_alpha_gap", 2000, 60, 100),
    "rate units": Case("tanh_rate_ipn", 2000, 200, 100),
    "large rate network": Case("tanh_rate_ipn", 20_000, 500, 10),
}
JUNCTIONS_NS, RATE_GAIN = 15.0, 1.5
CURRENTS_PA = {"iaf_psc_delta": (380.0, 520.0), "hh_psc_alpha_gap": (150.0, 300.0)}
IN_BRIAN = {
    "iaf_psc_delta": {
        "model": "dv/dt = (-70 - v)/(10*ms) + (I + I_gap)/(250*ms) : 1 (unless refractory)",
        "threshold": "v >= -55",
        "reset": "v = -70",
    },
    "hh_psc_alpha_gap": {
        "model": """
        dv/dt = (10*(-70 - v) + 4500*m**3*h*(74 - v) + g_K*(-90 - v) + I + I_gap)/(40*ms) : 1
        g_K = 9*n**4 + 9000*p**2 : 1
        dm/dt = (540/exprel((75.5 - v)/13.5)*(1 - m) - 1.2262*exp(-v/42.248)*m)/ms : 1
        dh/dt = (0.0035*exp(-v/24.186)*(1 - h) - 0.0884/exprel(-(v + 51.25)/5.2)*h)/ms : 1
        dn/dt = (0.0322/exprel(-(v + 44)/2.3)*(1 - n) - 0.0043*exp(-(v + 44)/34)*n)/ms : 1
        dp/dt = (11.8/exprel((95 - v)/11.8)*(1 - p) - 0.025*exp(-v/22.222)*p)/ms : 1""",
        "threshold": "v > 0",
    },
}


def in_ranvier(case: Case, seed: int, cores: int) -> tuple[float, float]:
    import ranvier as rv

    model = rv.Model(dt=DT_MS)
    if case.model not in CURRENTS_PA:
        units = model.add_population(
            "units", case.size, case.model, {"sigma": 0}, initial={"rate": rv.Uniform(-1, 1)}
        )
        units.record("rate", interval=case.duration_ms)
        weight, rule = rv.Normal(0, RATE_GAIN / case.inputs**0.5), rv.FixedIndegree(case.inputs)
        model.connect(units, units, rule, weight=weight, delay=0, synapse_model="rate_connection")
    else:
        method: Any = {"method": "exponential_euler"} if case.model.startswith("hh") else {}
        params = {"I_e": rv.Uniform(*CURRENTS_PA[case.model])}
        cells = model.add_population("cells", case.size, case.model, params, **method)
        keys: Any = {"weight": JUNCTIONS_NS / case.inputs, "delay": 0, "synapse_model": "gap_junction"}
        model.connect(cells, cells, rv.FixedTotalNumber(case.size * case.inputs // 2), symmetric=True, **keys)
    with tempfile.TemporaryDirectory() as folder:
        model.save(path := Path(folder, "model.json"))
        command = [
            os.environ.get("RANVIER", str(ROOT / "target/release/ranvier")),
            "run",
            str(path),
            "--json",
        ]
        command += [f"--out={folder}/store", f"--duration={case.duration_ms}", f"--seed={seed}"]
        printed = subprocess.run([*command, f"--threads={cores}"], capture_output=True, check=True).stdout
        summary = json.loads(printed.splitlines()[-1])
        activity = 1000 * summary["spikes"] / case.size / case.duration_ms
        if case.model not in CURRENTS_PA:
            activity = float(rv.open(f"{folder}/store").samples("rate").values.std())
    return summary["wall_s_per_bio_s"], activity


def junctions(case: Case, seed: int) -> tuple[Any, Any]:
    """Return the sources and the targets of random junctions, in both directions and by target."""
    import numpy as np

    ends = np.random.default_rng(seed).integers(case.size, size=(2, case.size * case.inputs // 2))
    sources, targets = np.concatenate([ends, ends[::-1]], axis=1)
    order = np.lexsort([sources, targets])
    return sources[order], targets[order]


def in_brian(case: Case, seed: int, cores: int) -> tuple[float, float]:
    import brian2 as b2
    import numpy as np

    b2.set_device("cpp_standalone", build_on_run=False)
    b2.prefs.devices.cpp_standalone.openmp_threads = cores if cores > 1 else 0
    b2.defaultclock.dt = DT_MS * b2.ms
    b2.seed(seed)
    if case.model not in CURRENTS_PA:
        group = b2.NeuronGroup(case.size, "dr/dt = (tanh(h) - r)/(10*ms) : 1\nh : 1", method="euler")
        group.r = "2*rand() - 1"
        synapses = b2.Synapses(group, group, "w : 1\nh_post = w*r_pre : 1 (summed)")
        sources = np.sort(np.random.default_rng(seed).integers(case.size, size=(case.size, case.inputs)))
        synapses.connect(i=sources.ravel(), j=np.arange(case.size).repeat(case.inputs))
        synapses.w = f"randn()*{RATE_GAIN / case.inputs**0.5}"
        monitors = []
    else:
        keys = IN_BRIAN[case.model] | {"model": IN_BRIAN[case.model]["model"] + "\nI : 1\nI_gap : 1"}
        group = b2.NeuronGroup(case.size, method="exponential_euler", refractory=2 * b2.ms, **keys)
        least, most = CURRENTS_PA[case.model]
        group.set_states({"v": -70, "I": f"{least} + rand()*{most - least}"})
        if "h" in group.variables:
            group.set_states({"m": 0.0192, "h": 0.868})
        synapses = b2.Synapses(group, group, "w : 1\nI_gap_post = w*(v_pre - v_post) : 1 (summed)")
        synapses.connect(**dict(zip("ij", junctions(case, seed), strict=True)))
        synapses.w = JUNCTIONS_NS / case.inputs
        monitors = [b2.SpikeMonitor(group)]
    b2.Network(group, synapses, *monitors).run(case.duration_ms * b2.ms, namespace={})
    with tempfile.TemporaryDirectory() as folder:
        b2.device.build(directory=folder, with_output=False)
        per_spike = 1000 / case.size / case.duration_ms
        activity = per_spike * int(monitors[0].num_spikes) if monitors else float(group.r[:].std())
    return 1000 * b2.device._last_run_time / case.duration_ms, activity


def in_nest(case: Case, seed: int, cores: int) -> tuple[float, float]:
    import nest
    import numpy as np

    nest.set(resolution=DT_MS, use_wfr=False, local_num_threads=cores, rng_seed=seed)
    cells, recorder = nest.Create(case.model, case.size), nest.Create("spike_recorder")
    if case.model not in CURRENTS_PA:
        cells.set(sigma=0.0, rate=nest.random.uniform(-1, 1))
        weight = nest.random.normal(0, RATE_GAIN / case.inputs**0.5)
        synapse = {"synapse_model": "rate_connection_instantaneous", "weight": weight}
        nest.Connect(cells, cells, {"rule": "fixed_indegree", "indegree": case.inputs}, synapse)
    else:
        cells.I_e = nest.random.uniform(*CURRENTS_PA[case.model])
        sources, targets = junctions(case, seed)
        synapse = {
            "synapse_model": "gap_junction",
            "weight": np.full(len(sources), JUNCTIONS_NS / case.inputs),
        }
        nest.Connect(sources + 1, targets + 1, "one_to_one", synapse)
        nest.Connect(cells, recorder)
    with nest.RunManager():
        began = time.perf_counter()
        nest.Run(case.duration_ms)
        wall_s = time.perf_counter() - began
    per_spike = 1000 / case.size / case.duration_ms
    activity = per_spike * recorder.n_events if case.model in CURRENTS_PA else float(np.std(cells.rate))
    return 1000 * wall_s / case.duration_ms, activity


SIMULATORS = {"ranvier": in_ranvier, "brian": in_brian, "nest": in_nest}


def in_own_process(python: str, *arguments: object) -> tuple[float, float]:
    command = [python, "-m", __spec__.name, "--one", *map(str, arguments)]
    wall, activity = json.loads(subprocess.check_output(command, cwd=ROOT).splitlines()[-1])
    return wall, activity


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--brian-python", default=sys.executable, help="a Python that has Brian 2")
    parser.add_argument("--cases", nargs="+", default=list(CASES), choices=CASES)
    parser.add_argument("--simulators", nargs="+", default=list(SIMULATORS), choices=SIMULATORS)
    parser.add_argument("--cores", nargs="+", type=int, default=[1])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--one", nargs=4, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.one:
        simulator, name, seed, cores = options.one
        return print(json.dumps(SIMULATORS[simulator](CASES[name], int(seed), int(cores))))
    for name, cores in ((name, cores) for name in options.cases for cores in options.cores):
        simulators = [it for it in options.simulators if it != "nest" or CASES[name].model != "iaf_psc_delta"]
        runs: dict[str, list[tuple[float, float]]] = {it: [] for it in simulators}
        for seed in (1 + secrets.randbelow(2**31 - 1) for _ in range(options.rounds)):
            for it in simulators:
                python = options.brian_python if it == "brian" else sys.executable
                runs[it].append(in_own_process(python, it, name, seed, cores))
        for it, (walls, activities) in ((it, zip(*runs[it], strict=True)) for it in simulators):
            times = f"{median(walls):8.2f} s ({min(walls):.2f} to {max(walls):.2f})"
            print(f"{name:18} {cores:2} cores {it:8} {times}, activity {median(activities):.3g}", flush=True)
    return None


if __name__ == "__main__":
    main()
