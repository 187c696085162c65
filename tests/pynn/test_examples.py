"""PyNN's own examples, from its source distribution. `make test-pynn` says where that is."""

import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

SOURCE = os.environ.get("PYNN_SOURCE", "")


# The rates are those of the same commands with `nest` in the place of `ranvier`, and NEST 3.10.
@pytest.mark.skipif(not SOURCE, reason="it takes PyNN's source distribution: make test-pynn")
@pytest.mark.parametrize(
    ("arguments", "other_seeds", "nest_rates_hz"),
    [("CUBA --use-assembly", [], [5.93, 5.75]), ("COBA", [1, 2, 3, 4], [14.4, 14.4])],
)
def test_the_benchmarks_of_vogels_and_abbott_give_the_rates_of_nest(
    arguments: str, other_seeds: list[int], nest_rates_hz: list[float], tmp_path: Path
) -> None:
    # COBA is chaotic, and its activity can die out, so the median counts. NEST's rates are the means of
    # seven seeds, between which it gave 13.0 to 15.8 Hz.
    text = Path(SOURCE, "examples", "VAbenchmarks.py").read_text()
    assert text.count("98765") == text.count("**extra)") == 1
    others = [
        text.replace("98765", str(seed)).replace("**extra)", f"rng_seed={seed}, **extra)")
        for seed in other_seeds
    ]
    rates_hz = [rates_of(it, arguments, tmp_path / str(nth)) for nth, it in enumerate([text, *others])]
    assert np.median(rates_hz, axis=0) == pytest.approx(nest_rates_hz, rel=0.1 if others else 0.15)
    assert sum(it != pytest.approx(nest_rates_hz, rel=0.15) for it in rates_hz) <= 1


def rates_of(script: str, arguments: str, folder: Path) -> list[float]:
    folder.mkdir()
    (folder / "script.py").write_text(script)
    command = [sys.executable, "-m", "ranvier.pynn", "script.py", "ranvier", *arguments.split()]
    printed = subprocess.run(command, cwd=folder, check=True, capture_output=True, text=True).stdout
    assert len(list(folder.rglob("*.pkl"))) == 2
    return [float(it) for it in re.findall(r"rate +: (\S+) Hz", printed)]
