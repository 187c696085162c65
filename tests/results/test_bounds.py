"""How much a report reads, however large a run is."""

import json
import re
import subprocess
from pathlib import Path

import pytest

from tools.simulators.activity import Json
from tools.simulators.commands import RANVIER, output_of

from .stores import projection, run, sources


def numbers_of(page: Path) -> Json:
    data = page.read_text().split('<script id="report" type="application/json">')[1]
    return dict(json.loads(data.split("</script>")[0]))


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_report_reads_only_the_end_of_a_huge_window(tmp_path: Path, ranks: int) -> None:
    """Its spikes all come in its last fifth, at 10 million in a ms. One rank may be ahead of the other."""
    burst = sources("S", 1_000_000, 0, params={"rate": 10_000, "start": 56})
    store = run(tmp_path, {"populations": [burst]}, 70, "--window", 1000, "--ranks", ranks)
    output_of(RANVIER, "report", store, tmp_path / "report.html")
    numbers = numbers_of(tmp_path / "report.html")
    for figure, most_ms in ("statistics", 10), ("raster", 2):
        assert 0 < numbers[figure]["to_ms"] - numbers[figure]["from_ms"] < 1.25 * most_ms, figure


def test_a_report_reads_only_the_last_of_very_many_histograms(tmp_path: Path) -> None:
    """They have 35 million samples, of 9 bytes each."""
    learning = {
        "weight": {"uniform": {"min": 0, "max": 100}},
        "synapse_model": "stdp_synapse",
        "record": {"histogram": {"interval": 1}},
    }
    cells = {"name": "E", "size": 2000, "model": "iaf_psc_exp"}
    store = run(
        tmp_path, {"populations": [cells], "projections": [projection("E", "E", 50, 0) | learning]}, 600
    )
    # A shell's count of the bytes that it has read includes those of its children that have ended.
    script = '"$0" report "$1" "$2" && cat /proc/$$/io'
    counts = subprocess.check_output(
        ["sh", "-c", script, RANVIER, store, tmp_path / "report.html"], text=True
    )
    assert int(re.findall(r"rchar: (\d+)", counts)[0]) < 20e6 * 9
    (figure,) = numbers_of(tmp_path / "report.html")["weights"]
    assert len(figure["histograms"]) > 50
    assert (figure["histograms"][-1][0], sum(figure["histograms"][-1][1])) == (600, 100_000)
