"""The most memory that a process has taken, without the program's pages, which depend on the page cache."""

import re
import struct
from pathlib import Path

from .faults import with_library
from .lab import RANVIER, ROOT, Lab, output
from .models import Tree

COUNTER = ROOT / "crates/cli/tests/processes/count_allocations.c"


def taken_mib(lab: Lab, model: Tree, *options: object, duration_ms: float) -> float:
    """Run the model, and return the most that any one process has taken."""
    output(*with_library(COUNTER.read_text()), RANVIER, *lab.words(model, *options, duration_ms=duration_ms))
    print(f"the processes took {peaks_mib()} MiB with {options}")
    return max(peaks_mib())


def peaks_mib() -> list[float]:
    """Return the most that each process of that run has had allocated or resident."""
    return [max(struct.unpack("qq", it.read_bytes())) / 2**20 for it in Path().glob("allocated-*")]


def resident_mib(pid: int) -> float:
    """Return the peak of a living process's resident size."""
    kib = dict(re.findall(r"(\w+):\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text()))
    return (int(kib["VmHWM"]) - int(kib["RssFile"])) / 1024
