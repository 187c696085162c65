"""Real runs for the tests of `ranvier export` and `ranvier report`."""

import json
import shutil
from pathlib import Path

from tools.simulators.activity import Json
from tools.simulators.commands import run_ranvier


def neurons(name: str, size: int, **keys: object) -> Json:
    drive = [{"rate": 9000, "weight": 25}]
    return {"name": name, "size": size, "model": "iaf_psc_exp", "poisson": drive, **keys}


def sources(name: str, size: int, rate_hz: float, **keys: object) -> Json:
    return {"name": name, "size": size, "model": "poisson_source", "params": {"rate": rate_hz}, **keys}


def projection(source: str, target: str, indegree: int, weight: float) -> Json:
    rule = {"fixed_indegree": indegree}
    return {"source": source, "target": target, "rule": rule, "weight": weight, "delay": 1.5}


# Names that HDF5 cannot hold or would confuse, and populations that are silent, unrecorded or traced.
AWKWARD: Json = {
    "name": "awkward",
    "populations": [
        neurons("V1/E", 80, record={"V_m": {"neurons": [3, 70], "interval": 0.7}}),
        neurons("V1/hidden", 30, record={"spikes": False, "V_m": {"neurons": 1}}),
        neurons("V1/I", 20),
        sources("V1_E", 5, 200),
        neurons("silent", 7, poisson=[]),
        {"name": "λ", "size": 1, "model": "spike_source", "params": {"times": [[0.1, 0.3, 100.0]]}},
    ],
    "projections": [projection("V1/E", "V1/I", 10, 30), projection("V1/I", "V1/E", 5, -60)],
}


def save(folder: Path, model: Json) -> Path:
    folder.mkdir(exist_ok=True)
    path = folder / "model.json"
    path.write_text(json.dumps(model))
    return path


def run(folder: Path, model: Json, duration_ms: float, *options: object) -> Path:
    run_ranvier(save(folder, model), folder / "store", duration_ms, "--threads", 1, *options)
    return folder / "store"


def cut_short(store: Path, copy: Path, records: int) -> Path:
    """The store as it was when its log had only so many records."""
    later = [record.name for record in sorted((store / "log").iterdir())[records - 1 :]]
    shutil.copytree(store, copy, ignore=shutil.ignore_patterns("log-copies", *later))
    for parts in ("spikes", "state") if records == 1 else ():
        shutil.rmtree(copy / parts)
    return copy


def sheet() -> Json:
    """A flat population, a solid one, and one that is nowhere."""
    near = {
        "rule": {"pairwise_bernoulli": "gaussian(distance, 0, 0.1)"},
        "weight": 0.1,
        "delay": "1 + distance",
    }
    return {
        "populations": [
            neurons("flat", 900, positions={"extent": [1, 1], "wrap": True}),
            neurons("solid", 60, positions={"grid": [5, 4, 3], "extent": [1, 1, 1]}),
            sources("noise", 10, 50),
        ],
        "projections": [{"source": "flat", "target": "flat", **near}],
    }
