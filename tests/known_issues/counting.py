"""Measures of work that do not depend on the machine's speed or load."""

import re
from collections.abc import Callable
from pathlib import Path

from .lab import output


def bytes_read(work: Callable[[], object]) -> int:
    """By this process, and by the commands that it has waited for."""

    def so_far() -> int:
        return int(Path("/proc/self/io").read_text().split()[1])

    before = so_far()
    work()
    return so_far() - before


def instructions(*command: object) -> int:
    """Those of the command's own process."""
    counter = ["valgrind", "--tool=cachegrind", "--cache-sim=no", "--cachegrind-out-file=counts"]
    # The idle threads of OpenBLAS spin for some time.
    output("env", "OPENBLAS_NUM_THREADS=1", "PYTHONHASHSEED=0", *counter, *command)
    (count,) = re.findall(r"^summary: (\d+)", Path("counts").read_text(), re.MULTILINE)
    return int(count)


def system_calls(names: str, *command: object) -> list[str]:
    """The lines that `strace` writes of them. The command may begin with more of its options."""
    output("strace", "-o", "calls", "-e", f"trace={names}", "-e", "signal=none", *command)
    return Path("calls").read_text().splitlines()
