"""What a launch says of its own work."""

import json
import subprocess
import time

from .expecting import mostly_fails, require
from .lab import RANVIER, Lab, call, within
from .models import cells, network


@mostly_fails
def test_a_launch_that_stood_by_counts_only_what_it_has_computed(lab: Lab) -> None:
    model = lab.file_of(network([cells("E", 1000)], []))
    line = [RANVIER, "run", model, "--out", lab.store, "--duration", 4e8, "--threads", 1, "--json"]

    def launch() -> subprocess.Popen[bytes]:
        return subprocess.Popen(list(map(str, line)), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

    def committed_ms() -> float:
        return float(json.loads(call("status", lab.store, "--json").stdout or "{}").get("committed_ms") or 0)

    with launch() as first:
        within(60, committed_ms)
        second = launch()
        time.sleep(5)
        first.kill()
    with second:
        try:
            taken_over_ms = committed_ms()
            within(60, lambda: committed_ms() > taken_over_ms)
        finally:
            second.terminate()
        summary = json.loads(second.communicate()[0] or "{}")
    computed_ms = summary.get("committed_ms", 0) - taken_over_ms
    require(summary.get("simulated_ms", 0) <= computed_ms + 1, "it counts the other's work too")
