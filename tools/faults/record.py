"""A record is a folder of files with one JSON object a line. Those of several machines are read as one."""

import json
import os
import secrets
import time
from pathlib import Path
from typing import Any

Entry = dict[str, Any]


class Recorder:
    """Appends to a file of its own, a whole line at a time, so that threads and crashes tear nothing."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self.name = secrets.token_hex(4)
        self._path = folder / f"{self.name}.jsonl"

    def write(self, kind: str, **fields: Any) -> None:
        line = json.dumps({"kind": kind, "time_s": time.time(), "by": self.name, **fields})
        file = os.open(self._path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
        os.write(file, f"{line}\n".encode())
        os.close(file)

    def fault(self, name: str, time_s: float, until_s: float, silenced: list[str]) -> None:
        """From `time_s` to `until_s`, the hosts in `silenced` could send no spike to the rest."""
        self.write("fault", name=name, time_s=time_s, until_s=until_s, silenced=silenced)


def load(folder: Path) -> list[Entry]:
    """Every entry below the folder, in order of time."""
    lines = (line for path in sorted(folder.rglob("*.jsonl")) for line in path.read_text().split("\n")[:-1])
    return sorted(map(json.loads, lines), key=lambda entry: entry["time_s"])


def of_kind(record: list[Entry], *kinds: str) -> list[Entry]:
    return [entry for entry in record if entry["kind"] in kinds]


def answers(record: list[Entry], *kinds: str) -> list[Entry]:
    """Those of the kinds that say what is committed. A call that failed does not."""
    return [entry for entry in of_kind(record, *kinds) if "committed_ms" in entry]
