"""Time a launch, `status` and a short query on a store with a very long log.

    python -m tools.benchmarks.long_log make FOLDER [--records 100000]
    python -m tools.benchmarks.long_log upload FOLDER s3://BUCKET/PREFIX
    python -m tools.benchmarks.long_log time STORE

`make` runs a small model with windows of 1 ms, best on a tmpfs, and rewrites its log as that of a large and
troubled run: every 100th record is an epoch with a plan of 100 kB, and every 10th commit and the last 100
have the timings of 1,024 ranks. The log is left without checkpoints. `upload` takes the variables that
`tools/ceph/with-ceph.sh` sets.
"""

import argparse
import json
import os
import shutil
import subprocess
import time
import zlib
from collections.abc import Iterator
from pathlib import Path

from tools.simulators.activity import ROOT, Json
from tools.simulators.commands import RANVIER, output_of, summary_of

MODEL = ROOT / "crates/cli/tests/processes/two-areas.toml"
RECORDS_AN_EPOCH = 100
PLAN_BYTES = 100_000
RANKS = 1024


def run(store: object, duration_ms: float) -> Json:
    """Take the run in `store` to this time."""
    options = ["--duration", duration_ms, "--window", 1, "--threads", 1, "--json"]
    return summary_of(RANVIER, "run", MODEL, "--out", store, *options)


def troubled(folder: Path, records: list[Json]) -> Iterator[Json]:
    """Give the records of a run of one epoch as those of many, and move the parts to their new authors."""
    genesis, first, *commits = records
    yield genesis
    for index, record in enumerate(commits):
        commit, number = record["commit"], index // (RECORDS_AN_EPOCH - 1) + 1
        if index % (RECORDS_AN_EPOCH - 1) == 0:
            plan = first["epoch"]["plan"] | {"padding": "x" * PLAN_BYTES}
            yield {"epoch": first["epoch"] | {"number": number, "start": commit["start"], "plan": plan}}
        commit["epoch"] = number
        for kind in ("spikes", "state"):
            commit[kind]["author"] = f"epoch-{number}"
            name = f"{genesis['genesis']['id']}-{commit[kind]['end']:010}-0.part"
            if (folder / kind / "epoch-1" / name).exists():
                (folder / kind / f"epoch-{number}").mkdir(exist_ok=True)
                (folder / kind / "epoch-1" / name).rename(folder / kind / f"epoch-{number}" / name)
        if index % 10 == 0 or index >= len(commits) - 100:
            commit["timing"] |= {key: [123_456] * RANKS for key in commit["timing"] if key.endswith("_us")}
        yield record


def make(folder: Path, count: int) -> None:
    """Make a store with about `count` records."""
    run(folder, count - count // RECORDS_AN_EPOCH)
    shutil.rmtree(folder / "log-checkpoints", ignore_errors=True)
    paths = [*folder.glob("headers/*.json"), *sorted(folder.glob("log/*.json"))]
    records = [json.loads(path.read_bytes())["body"]["record"] for path in paths]
    follows: dict[int, int] = {}
    for number, record in enumerate(troubled(folder, records)):
        if number == 0:
            continue
        body = json.dumps(
            {"format": 4, "number": number, "writer": "0", "follows": follows, "record": record}
        )
        crc32 = zlib.crc32(body.encode())
        sealed = f'{{"crc32":"{crc32:08x}","body":{body}}}\n'
        (folder / f"log/{records[0]['genesis']['id']}-{number:010}.json").write_text(sealed)
        follows = {it: follows[it] for it in follows if it + (it & -it) > number} | {number: crc32}


def upload(folder: Path, store: str) -> None:
    """Copy all files of a store, many at a time."""
    url = f"{os.environ['AWS_ENDPOINT_URL'].split(',')[0]}/{store.removeprefix('s3://')}"
    user = f"{os.environ['AWS_ACCESS_KEY_ID']}:{os.environ['AWS_SECRET_ACCESS_KEY']}"
    curl = [
        "curl",
        "--no-progress-meter",
        "--fail",
        "--retry",
        "5",
        "--parallel",
        "--noproxy",
        "*",
        "--config",
        "-",
    ]
    curl += [
        "--aws-sigv4",
        "aws:amz:us-east-1:s3",
        "--user",
        user,
        "-H",
        "x-amz-content-sha256: UNSIGNED-PAYLOAD",
    ]
    paths = [path for path in sorted(folder.rglob("*")) if path.is_file()]
    for first in range(0, len(paths), 2000):
        batch = paths[first : first + 2000]
        config = "".join(f"upload-file={path}\nurl={url}/{path.relative_to(folder)}\n" for path in batch)
        subprocess.run(curl, input=config.encode(), check=True)


def seconds(*arguments: object) -> float:
    """Return how long a command takes from its start to its exit."""
    began = time.perf_counter()
    output_of(RANVIER, *arguments)
    return time.perf_counter() - began


def measure(store: str) -> None:
    """Print one row of times. The launch extends the run by 5 ms."""
    began = time.perf_counter()
    committed_ms = summary_of(RANVIER, "status", store, "--json")["committed_ms"]
    print(f"status {time.perf_counter() - began:.2f} s", end=", ", flush=True)
    start_ms = committed_ms // 3
    print(
        f"query {seconds('spikes', store, '--from', start_ms, '--to', start_ms + 1):.2f} s",
        end=", ",
        flush=True,
    )
    began = time.perf_counter()
    summary = run(store, committed_ms + 5)
    print(f"launch to first step {summary['build_s']:.2f} s, to exit {time.perf_counter() - began:.2f} s")
    print(f"digest at {summary['committed_ms']} ms: {summary['spike_digest']}")


def main() -> None:
    """Do one of the three."""
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("verb", choices=["make", "upload", "time"])
    parser.add_argument("places", nargs="+")
    parser.add_argument("--records", type=int, default=100_000)
    arguments = parser.parse_args()
    first, *rest = arguments.places
    if arguments.verb == "make":
        make(Path(first), arguments.records)
    elif arguments.verb == "upload":
        upload(Path(first), *rest)
    else:
        measure(first)


if __name__ == "__main__":
    main()
