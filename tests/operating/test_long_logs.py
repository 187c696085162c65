"""A long log is not held in memory."""

from pathlib import Path

from known_issues.lab import output, python

# A commit of 3,000 populations takes 48 kB of memory, so the longer log takes 43 MB more than the shorter.
RUN = """
import ranvier as rv
source = {{"size": 2, "model": "poisson_source", "params": {{"rate": 50}}}}
model = rv.Model.from_dict({{"populations": [source | {{"name": f"S{{nth}}"}} for nth in range(3000)]}})
with rv.Simulation(model, {store!r}, threads=1, window={window_ms}, progress=False) as simulation:
    simulation.run(100)
"""
PEAK = """
print(next(line for line in open("/proc/self/status") if line.startswith("VmHWM")).split()[1])
"""
ACTIONS = {
    "again": RUN,
    "epochs": "import ranvier as rv; rv.open({store!r}).epochs()",
    "timing": "import ranvier as rv; rv.open({store!r}).timing()",
    "copy": "import ranvier as rv; rv.open({store!r}).save({store!r} + '-copy')",
}


def test_a_script_does_not_hold_the_log(tmp_path: Path) -> None:
    runs = [{"store": str(tmp_path / str(window_ms)), "window_ms": window_ms} for window_ms in (1, 0.1)]
    for run in runs:
        output(*python(RUN.format(**run)))
    for name, action in ACTIONS.items():
        few, many = (int(output(*python(action.format(**run) + PEAK))) / 1024 for run in runs)
        assert many < few + 25, f"{name}: {many} MiB against {few}"
