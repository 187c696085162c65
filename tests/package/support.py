"""A small network that uses most of the model format, and the installed command to compare with."""

import csv
import json
import subprocess
import sysconfig
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import ranvier as rv

ROOT = Path(__file__).parents[2]


def column() -> rv.Model:
    model = rv.Model("column")
    for name, size in ("V1/E", 160), ("V1/I", 40), ("V2/E", 100):
        model.add_population(
            name,
            size,
            params={"V_th": rv.Uniform(-56, -54)},
            V_m=rv.Normal(-62, 3),
            poisson=rv.Poisson(8000, 24),
            record_V_m=[1, 7],
            record_interval=0.5,
        )
    model.add_poisson_source("noise", 50, 20, record_spikes=False)
    model.add_spike_source("cue", [[0.3, 50.0, 200.0], [], [50.1]])
    for target in "V1/E", "V1/I", "V2/E":
        model.connect("V1/E", target, rv.FixedIndegree(20), weight=20, delay=rv.Uniform(1, 2))
        model.connect("V1/I", target, rv.FixedIndegree(5), weight=-90, delay=0.8)
    model.connect("noise", "V1/E", rv.PairwiseBernoulli(0.1), weight=10, delay=1)
    return model


def printed(*arguments: str) -> NDArray[np.float64]:
    """The columns of the CSV that the command prints."""
    command = Path(sysconfig.get_path("scripts"), "ranvier")
    header, *rows = csv.reader(subprocess.check_output([command, *arguments], text=True).splitlines())
    return np.array(rows, np.float64).reshape(-1, len(header)).T


def report_data(run: rv.Run, start: float | None = None) -> Any:
    """What the page of a report draws."""
    return json.loads(
        run.report(start=start).html.partition('type="application/json">')[2].partition("</script>")[0]
    )
