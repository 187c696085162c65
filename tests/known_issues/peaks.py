"""The most memory that a process has taken, without the program's pages, which depend on the page cache."""

import json
import re
import sys
from pathlib import Path

from .faults import with_library
from .lab import RANVIER, ROOT, Lab, output
from .models import Tree

COUNTER = ROOT / "crates/cli/tests/processes/count_allocations.c"
# What a process may hold beyond its allocations: the program, stacks and the allocator's pools.
MOST_OVERHEAD_MIB = 50


def allocated_mib(lab: Lab, model: Tree, *options: object, duration_ms: float) -> float:
    """Run the model, and return the most that any one process has had allocated at once."""
    launch = lab.words(model, *options, "--json", duration_ms=duration_ms)
    summary = json.loads(output(*with_library(COUNTER.read_text()), RANVIER, *launch))
    mib = max(peaks_mib())
    print(f"{mib:.1f} MiB were allocated, and {summary['peak_rss_mib']:.1f} resident, with {options}")
    assert summary["peak_rss_mib"] < mib + MOST_OVERHEAD_MIB
    return mib


def peaks_mib() -> list[float]:
    """Return the most that each process of that run has had allocated."""
    return [int.from_bytes(it.read_bytes(), sys.byteorder) / 2**20 for it in Path().glob("allocated-*")]


def resident_mib(pid: int) -> float:
    """Return the peak of a living process's resident size."""
    kib = dict(re.findall(r"(\w+):\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text()))
    return (int(kib["VmHWM"]) - int(kib["RssFile"])) / 1024
