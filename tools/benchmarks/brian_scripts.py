"""Time Brian 2's own example scripts from launch to result: in Brian's two modes, and on Ranvier's device.

    make bench-brian-scripts ARGS='--cores 8'

Each script runs whole, with its plots, in a process of its own. Brian's default mode compiles with Cython and
keeps the results, so it is timed with an empty cache and then with a full one. Its C++ mode begins in an
empty directory, and is timed with one thread and with OpenMP. The times are wall seconds, and the modes take
turns.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

EXAMPLES = [
    *("IF_curve_LIF", "CUBA", "COBAHH", "synapses/STDP", "frompapers/Diesmann_et_al_1999"),
    *("frompapers/Brunel_Hakim_1999", "frompapers/Stimberg_et_al_2018/example_1_COBA"),
]
CYTHON = "prefs.codegen.runtime.cython.cache_dir = 'cache'"
CPP = "set_device('cpp_standalone', directory=None); prefs.devices.cpp_standalone.openmp_threads = "
# What each mode puts before the script.
MODES = {
    "default, first": CYTHON,
    "default, again": CYTHON,
    "C++": CPP + "0",
    "C++, OpenMP": CPP + "len(os.sched_getaffinity(0))",
    "Ranvier": "import ranvier.brian2; set_device('ranvier')",
}


def wall_s(script: Path, setting: str, cores: list[int], folder: str) -> float:
    """Return NaN if the script fails."""
    launcher = (
        f"import os, runpy, sys; from brian2 import prefs, set_device; {setting}; "
        f"sys.path[0] = {str(script.parent)!r}; runpy.run_path({str(script)!r}, run_name='__main__')"
    )
    command = ["taskset", "--cpu-list", ",".join(map(str, cores)), sys.executable, "-c", launcher]
    environment = os.environ | {"MPLBACKEND": "Agg", "TMPDIR": folder}
    began = time.monotonic()
    ended = subprocess.run(command, cwd=folder, env=environment, capture_output=True, check=False)
    if ended.returncode:
        print(ended.stderr.decode()[-500:], file=sys.stderr)
    return float("nan") if ended.returncode else time.monotonic() - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, help="that of Brian's examples, or of other scripts")
    parser.add_argument("--scripts", nargs="+", default=EXAMPLES, help="their paths in it, without .py")
    parser.add_argument("--modes", nargs="+", default=list(MODES), choices=list(MODES))
    parser.add_argument("--cores", type=int, default=1, help="(1)")
    parser.add_argument("--repeats", type=int, default=3, help="(3)")
    args = parser.parse_args()

    cores = sorted(os.sched_getaffinity(0))[: args.cores]
    print("script", *args.modes, sep=" | ")
    for name in args.scripts:
        rounds = []
        for _ in range(args.repeats):
            with tempfile.TemporaryDirectory() as folder:
                script = args.folder.absolute() / f"{name}.py"
                for style in script.parent.glob("*.mplstyle"):
                    shutil.copy(style, folder)
                rounds.append([wall_s(script, MODES[it], cores, folder) for it in args.modes])
        times = (" ".join(f"{it:.1f}" for it in own) for own in zip(*rounds, strict=True))
        print(name, *times, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
