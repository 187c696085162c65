"""Time kept states, signals, a synapse's variables and replay, through the command and through Python.

    python -m tools.benchmarks.looking_back --areas 2 --neurons 500 --duration 1000
    python -m tools.benchmarks.looking_back --areas 32 --neurons 4000 --duration 10000

The first lines are whole runs, each with one thing more to record. The others read what those runs kept.
"""

import argparse
import subprocess
import time
from collections.abc import Callable
from contextlib import chdir
from functools import partial
from pathlib import Path
from shutil import rmtree
from tempfile import TemporaryDirectory

import ranvier as rv
from tools.simulators.commands import RANVIER

INDEGREE = 400
DEPRESSING_STDP = rv.SynapseModel(
    "depressing_stdp",
    """
    w : pA
    dx/dt = (1 - x)/tau_rec : 1 (event-driven)
    dpre/dt = -pre/tau : 1 (event-driven)
    dpost/dt = -post/tau : 1 (event-driven)
    """,
    on_pre="weight = w*U*x; x -= U*x; pre += 1; w -= A*post",
    on_post="post += 1; w += A*pre",
    initial="x = 1",
    weights={"min": 0, "max": "20*pA"},
    params={"tau": "20*ms", "tau_rec": "100*ms", "U": 0.5, "A": "0.1*pA"},
)
SYNAPSE_RECORDS = {
    "traces": {"weights": {"variable": "x", "targets": [0, 1, 2], "interval": 10}},
    "histogram": {"histogram": {"variable": "x", "min": 0, "max": 1, "interval": 500}},
}


def build_model(areas: int, neurons: int, recorded: str) -> rv.Model:
    """A ring of areas, each of which feeds the next."""
    model = rv.Model()
    ring = [model.add_population(f"A{at}", neurons, poisson=rv.Poisson(8000, 22)) for at in range(areas)]
    for at, area in enumerate(ring):
        model.connect(
            ring[at - 1],
            area,
            rv.FixedIndegree(INDEGREE),
            weight=rv.Uniform(1, 3),
            delay=rv.Uniform(1, 3),
            synapse_model=DEPRESSING_STDP,
            record=SYNAPSE_RECORDS.get(recorded),
        )
        if recorded == "signals":
            area.record_signal("rate", mean="spikes")
            area.record_lfp()
    return model


def command(line: str) -> None:
    with Path("output.csv").open("w") as output:
        done = subprocess.run([RANVIER, *line.split()], stdout=output, stderr=subprocess.PIPE, check=False)
    if done.returncode != 0:
        raise RuntimeError(done.stderr.decode())


def compare(label: str, line: str, call: Callable[[], object], makes: str | None = None) -> None:
    """Print the seconds that a command and its Python call take, in turn. Each `makes` that store anew."""
    ways: list[Callable[[], object]] = [partial(command, line), call]
    times: tuple[list[str], list[str]] = [], []
    for _ in range(3):
        for way, own in zip(ways, times, strict=True):
            if makes:
                rmtree(makes, ignore_errors=True)
            began = time.perf_counter()
            way()
            own.append(f"{time.perf_counter() - began:.3g}")
    print(label, *map(" ".join, times), sep=" | ", flush=True)


def time_runs(areas: int, neurons: int, end_ms: int) -> None:
    stores = "plain", "kept", "signals", "traces", "histogram"
    for store in stores:
        model = build_model(areas, neurons, store)
        model.save("model.json")
        line = f"run model.json --out {store} --duration {end_ms}"
        call = partial(rv.run, model, store, end_ms, progress=False)
        if store == "kept":
            line += f" --keep-state-every {end_ms // 5}"
            call = partial(call, keep_state_every=end_ms // 5)
        compare(f"run, {store}", line, call, makes=store)
    if len({rv.open(store).digest for store in stores}) > 1:
        raise RuntimeError("recording changed the spikes")


def time_reading(end_ms: int) -> None:
    names = "plain", "kept", "signals", "traces", "histogram"
    plain, kept, signals, traces, histogram = (partial(rv.open, name) for name in names)
    late_ms, last_kept_ms = end_ms - 100, end_ms // 5 * 4
    few = plain().populations["A0"][:10]
    readings: dict[str, Callable[[], object]] = {
        "signal signals rate": lambda: signals().signal("rate"),
        "signal signals LFP": lambda: signals().lfp(),
        "export signals a.parquet --signal rate.BOLD": lambda: signals().export(
            "a.parquet", signal="rate.BOLD"
        ),
        "export signals a.h5 --signal LFP": lambda: signals().export("a.h5", signal="LFP"),
        "export signals a.nwb": lambda: signals().export("a.nwb"),
        "weights traces --traces --projection 0 --variable x": lambda: traces().weight_traces(
            projection=0, variable="x"
        ),
        "weights histogram --histogram --projection 0 --variable x": lambda: histogram().weight_histograms(
            projection=0, variable="x"
        ),
        "weights plain --target A0 --variable x": lambda: plain().weights(target="A0", variable="x"),
        "weights plain --out a.parquet --variable x": lambda: plain().export_weights(
            "a.parquet", variable="x"
        ),
        f"replay plain V_m --population A0[:10] --from {late_ms}": lambda: plain().replay(few, start=late_ms),
        f"replay kept V_m --population A0[:10] --from {late_ms}": lambda: kept().replay(few, start=late_ms),
        "replay plain V_m --population A0 --interval 10": lambda: plain().replay("A0", interval=10),
        "replay plain weights.x --population A0[:10]": lambda: plain().replay_weights(
            None, few, variable="x"
        ),
    }
    for line, call in readings.items():
        compare(line, line, call)
    until_ms = last_kept_ms + 10
    compare(
        "fork from a kept state",
        f"run kept --out fork --from kept@{last_kept_ms} --duration {until_ms}",
        lambda: rv.run(kept(), "fork", until_ms, start_from=kept().at(last_kept_ms), progress=False),
        makes="fork",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--areas", type=int, default=2)
    parser.add_argument("--neurons", type=int, default=500, help="in each area")
    parser.add_argument("--duration", type=int, default=1000, metavar="MS")
    args = parser.parse_args()
    print("seconds | the command | Python")
    with TemporaryDirectory() as folder, chdir(folder):
        time_runs(args.areas, args.neurons, args.duration)
        time_reading(args.duration)


if __name__ == "__main__":
    main()
