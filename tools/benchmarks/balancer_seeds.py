"""Run the balancer's tests with other seeds of the simulated noise, and count the failures of each.

python tools/benchmarks/balancer_seeds.py [TEST...] [--seeds 20] [--first 1]
"""

import argparse
import json
import os
import re
import subprocess
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

FAILURE = re.compile(r"thread '(\S+)'.* panicked at \S+?:(\d+):\d+:\n(.*)")


def test_program() -> str:
    build = [
        "cargo",
        "test",
        "--workspace",
        "--test",
        "plan",
        "--no-run",
        "--message-format=json-render-diagnostics",
    ]
    messages = map(json.loads, subprocess.check_output(build).splitlines())
    return next(str(it["executable"]) for it in messages if it.get("target", {}).get("name") == "plan")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("tests", nargs="*", default=["balancing::", "lasting::"])
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--first", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=6)
    arguments = parser.parse_args()
    command = [test_program(), "--test-threads=1", *arguments.tests]

    def run(seed: int) -> str:
        environment = os.environ | {"RANVIER_NOISE_SEED": str(seed)}
        return subprocess.run(command, env=environment, capture_output=True, text=True, check=False).stdout

    seeds = range(arguments.first, arguments.first + arguments.seeds)
    failures = defaultdict(list)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for seed, output in zip(seeds, pool.map(run, seeds), strict=True):
            for test, line, message in FAILURE.findall(output):
                failures[test].append(f"  seed {seed}, line {line}: {message[:120]}")
    for test, lines in sorted(failures.items()):
        print(f"{test} fails for {len(lines)} of {len(seeds)} seeds", *lines[:5], sep="\n")
    print(f"{sum(map(len, failures.values()))} failures in all")


if __name__ == "__main__":
    main()
