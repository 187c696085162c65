"""100,000 neurons in ever more populations: python -m tools.benchmarks.populations [COUNT...].

Both times should grow no faster than the count.
"""

import json
import random
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

NEURONS = 100_000


def model(count: int) -> dict[str, Any]:
    """Each population hears ten others, and each neuron 200 neurons."""
    draw = random.Random(1)
    cells = {"size": NEURONS // count, "model": "iaf_psc_exp", "poisson": [{"rate": 8000, "weight": 23}]}
    wiring = {"rule": {"fixed_indegree": 20}, "delay": 1.5}
    projections = [
        {"source": f"P{source}", "target": f"P{target}", "weight": 10 if nth < 8 else -60, **wiring}
        for target in range(count)
        for nth, source in enumerate(draw.sample(range(count), 10))
    ]
    return {"populations": [{"name": f"P{at}", **cells} for at in range(count)], "projections": projections}


if __name__ == "__main__":
    for count in map(int, sys.argv[1:] or ["100", "1000", "5000"]):
        with tempfile.TemporaryDirectory() as folder:
            path = Path(folder, "model.json")
            path.write_text(json.dumps(model(count)))
            options = ["--out", f"{folder}/store", "--duration", "20", "--threads", "2", "--json"]
            done = json.loads(subprocess.check_output(["ranvier", "run", path, *options]))
        start_s, each_s = done["build_s"], done["wall_s_per_bio_s"]
        print(f"{count:6} {start_s:6.2f} s to start {each_s:6.1f} s a biological second")
