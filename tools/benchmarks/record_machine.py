"""Runs one machine's `ranvier run`, and records where its time goes. `time_table.py` reads the records.

    python3 tools/benchmarks/record_machine.py RECORD.json ranvier run model.json --machines 32 ...

Give the command on each machine. It needs only the standard library, and clocks that agree within 0.1 s.
"""

import json
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

SAMPLE_INTERVAL_S = 0.25


def counters() -> dict[str, float]:
    """What the kernel has counted since the machine started. Times are in seconds, summed over the cores."""
    ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
    user, nice, system, idle, disk, interrupts, soft_interrupts, stolen = (it / 100 for it in ticks)
    interfaces = [it for it in Path("/sys/class/net").iterdir() if it.is_dir() and it.name != "lo"]
    return {
        "unix_s": time.time(),
        "user_s": user + nice,
        "system_s": system + interrupts + soft_interrupts,
        "idle_s": idle,
        "disk_s": disk,
        "stolen_s": stolen,
        # The busiest interface, since a tunnel's bytes also pass through the interface below it.
        "sent_bytes": max((int((it / "statistics/tx_bytes").read_text()) for it in interfaces), default=0),
    }


def spans_of(trace: Path) -> Iterator[dict[str, Any]]:
    for file in trace.glob("*.json"):
        with file.open() as lines:
            yield from (json.loads(line.rstrip(",\n")) for line in lines if line.startswith('{"ph":"X"'))


def summarise(trace: Path) -> list[dict[str, Any]]:
    """For each rank in each epoch: its seconds in each phase of `--trace`, by the second of the clock."""
    by_rank = defaultdict(list)
    for span in spans_of(trace):
        by_rank[span["pid"], span["tid"] - 1].append(span)
    summaries = []
    for (epoch, rank), spans in sorted(by_rank.items()):
        seconds: dict[int, dict[str, float]] = defaultdict(lambda: defaultdict(float))
        steps = {}
        for span in spans:
            seconds[span["ts"] // 10**6][span["name"]] += span["dur"] / 1e6
            steps[span["ts"] // 10**6] = span["args"]["step"]
        advances = [it for it in spans if it["name"] == "advance"] or spans
        waits_ms = [it["dur"] / 1e3 for it in spans if it["name"].startswith("wait")]
        percentiles = statistics.quantiles(waits_ms, n=100) if len(waits_ms) > 1 else [0.0] * 99
        summaries.append({
            "epoch": epoch,
            "rank": rank,
            "first_step_unix_s": advances[0]["ts"] / 1e6,
            "last_step_unix_s": (advances[-1]["ts"] + advances[-1]["dur"]) / 1e6,
            "waits": len(waits_ms),
            "median_wait_ms": percentiles[49],
            "p99_wait_ms": percentiles[98],
            "phases_s": seconds,
            "steps": steps,
        })  # fmt: skip
    return summaries


def main(record: Path, command: list[str]) -> int:
    samples, events, has_ended = [counters()], [], threading.Event()

    def sample() -> None:
        while not has_ended.wait(SAMPLE_INTERVAL_S):
            samples.append(counters())

    threading.Thread(target=sample, daemon=True).start()
    with tempfile.TemporaryDirectory() as trace:
        options = ["--json", "--progress", "json", "--trace", trace]
        run = subprocess.Popen(command + options, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        assert run.stdout
        assert run.stderr
        for line in run.stderr:
            event = json.loads(line) if line.startswith("{") else {"event": "text", "text": line}
            events.append({"unix_s": time.time(), **event})
            print(f"{time.time() - samples[0]['unix_s']:6.1f} {event.get('text', '')}", flush=True)
        summary, exit_code = run.stdout.read(), run.wait()
        has_ended.set()
        samples.append(counters())
        ranks = summarise(Path(trace))
    machine = {"host": socket.gethostname(), "exit_code": exit_code, "summary": json.loads(summary or "{}")}
    record.write_text(json.dumps(machine | {"events": events, "samples": samples, "ranks": ranks}))
    return exit_code


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), sys.argv[2:]))
