"""The command line: `python -m tools.faults.campaign --help`."""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from signal import SIGKILL

from tools.faults.record import Entry

from . import __doc__ as description
from .lab import Lab
from .scenarios import SCENARIOS


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="campaign", description=description)
    parser.add_argument("scenarios", nargs="*", default=list(SCENARIOS), help=" ".join(SCENARIOS))
    parser.add_argument("--seconds", type=int, default=90, help="of faults in each scenario")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=3, help="scenarios at a time")
    parser.add_argument("--out", type=Path, default=Path("target/campaign"))
    parser.add_argument("--summary", action="store_true", help="only sum up all results below --out")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def enter_namespaces(args: argparse.Namespace, name: str) -> Path:
    folder: Path = args.out.resolve() / f"{name}-{args.seed}"
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    limit = ["timeout", "--signal=KILL", 3 * args.seconds + 400]
    unshare = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
    # The shell is the namespace's first process, and reaps orphans. All within ends when it does.
    shell = ["sh", "-c", '"$@"; mountpoint -q "$0"/disk && fsfreeze -u "$0"/disk', folder]
    inside = [sys.executable, "-B", "-m", __package__, name, "--inside", "--out", folder]
    words = [*limit, *unshare, *shell, *inside, "--seed", args.seed, "--seconds", args.seconds]
    subprocess.run(
        list(map(str, words)), env=os.environ | {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
    )
    return folder


def run_inside(name: str, folder: Path, seed: int, seconds: int) -> None:
    lab = Lab(folder, s3=name.startswith("s3"))
    try:
        SCENARIOS[name](lab, seed, seconds)
    except Exception:
        lab.complain("unfinished", traceback.format_exc())
    lab.counts.update(lab.dials.struck())
    result = {"findings": lab.findings, "counts": lab.counts, "faults": lab.faults}
    (folder / "result.json").write_text(json.dumps(result, indent=1))
    for launch in lab.launches:
        launch.signal(SIGKILL)
    lab.medium.close()
    for path in folder.iterdir():
        shutil.rmtree(path, ignore_errors=True)
    # Threads may still wait for processes, which end with the namespace.
    os._exit(0)


def summarize(folders: list[Path]) -> bool:
    """Says whether there was a finding."""
    counts: Counter[str] = Counter()
    faults: Counter[str] = Counter()
    recoveries_s = defaultdict(list)
    for folder in folders:
        file = folder / "result.json"
        result: Entry = (
            json.loads(file.read_text()) if file.exists() else {"findings": [["unfinished", "no result"]]}
        )
        print(f"{folder.name}: {len(result.get('faults', []))} faults")
        broken: Counter[str] = Counter()
        for promise, text in result["findings"]:
            broken[promise] += 1
            if broken[promise] <= 3:
                print(f"  {promise} {text}")
        print("".join(f"  {promise}: {n - 3} more\n" for promise, n in broken.items() if n > 3), end="")
        counts.update(result.get("counts", {}), scenarios=1, findings=broken.total())
        for fault in result.get("faults", []):
            faults[fault["name"]] += 1
            counts["faults on the leader"] += fault["leader"]
            if "commit_s" in fault:
                recoveries_s[fault["name"]].append(fault["commit_s"])
    print(f"\n{faults.total()} faults: {dict(faults.most_common())}\n\n{dict(counts)}\n")
    for name, times_s in sorted(recoveries_s.items()):
        median_s, worst_s = statistics.median(times_s), max(times_s)
        print(
            f"the next commit after {name}: median {median_s:.1f} s, worst {worst_s:.1f} s, of {len(times_s)}"
        )
    return counts["findings"] > 0


def main() -> int:
    args = arguments()
    if args.inside:
        run_inside(args.scenarios[0], args.out, args.seed, args.seconds)
    if args.summary:
        return summarize(sorted(args.out.iterdir()))
    with ThreadPoolExecutor(args.jobs) as pool:
        return summarize(list(pool.map(partial(enter_namespaces, args), args.scenarios)))


sys.exit(main())
