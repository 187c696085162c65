"""Reports and statistics that read or hold more than their stated bounds."""

import json
import re
import subprocess
from pathlib import Path

import pytest

import ranvier as rv

from .expecting import fails, mostly_fails, require
from .lab import RANVIER, Lab, private_mib, ranvier
from .models import network, sources


@pytest.mark.parametrize("window_ms", [pytest.param(1, id="control"), pytest.param(1000, marks=fails)])
def test_a_report_reads_about_140_million_spikes_at_most(lab: Lab, window_ms: float) -> None:
    """The statistics and the raster each read at least one whole window, however many spikes it has."""
    model, spikes_a_ms = network([sources("S", 1_000_000, 10_000)], []), 10_000_000
    assert lab.launch(model, "--window", window_ms, "--ranks", 2, duration_ms=25).wait(60) == 0
    ranvier("report", lab.store, "report.html")
    data = Path("report.html").read_text().split('<script id="report" type="application/json">')[1]
    span = json.loads(data.split("</script>")[0])["statistics"]
    spikes = (span["to_ms"] - span["from_ms"]) * spikes_a_ms
    require(spikes <= 140e6, f"it read {spikes} spikes")


@fails
def test_a_report_reads_20_million_samples_at_most(lab: Lab) -> None:
    """`WeightFigure::all` reads every recorded histogram: here 35 million samples, of 9 bytes each."""
    model = rv.Model()
    cells = model.add_population("E", 2000)
    model.connect(
        cells,
        cells,
        rv.FixedIndegree(50),
        weight=rv.Uniform(0, 100),
        delay=1,
        synapse_model="stdp_synapse",
        record={"histogram": {"interval": 1}},
    )
    rv.run(model, lab.store, 600, threads=1, progress=False)
    # A shell's count of the bytes that it has read includes those of its children that have ended.
    script = '"$0" report store report.html && cat /proc/$$/io'
    (read,) = re.findall(r"rchar: (\d+)", subprocess.check_output(["sh", "-c", script, RANVIER], text=True))
    require(int(read) < 1.2 * 20e6 * 9, f"it read {read} bytes")


@mostly_fails
def test_the_memory_of_statistics_does_not_grow_with_the_time(lab: Lab) -> None:
    """`Selection::new` keeps the commit of every window. It takes 7 MiB for one, and 50 for 3,000."""
    model = lab.file_of(network([sources(f"S{at}", 1, 500) for at in range(300)], []))

    def peak_mib(window_ms: float) -> float:
        store, peak = f"store-{window_ms}", 0.0
        ranvier("run", model, "--out", store, "--duration", 300, "--window", window_ms)
        with subprocess.Popen([RANVIER, "statistics", store], stdout=subprocess.DEVNULL) as process:
            while process.poll() is None:
                peak = max(peak, private_mib(process.pid))
        assert process.returncode == 0
        return peak

    from_many, from_one = peak_mib(0.1), peak_mib(300)
    require(from_many < from_one + 20, f"{from_many} MiB, against {from_one}")
