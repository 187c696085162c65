"""The files by which flaky.c and libfaketime are steered while a process runs."""

import struct
from collections.abc import Sequence
from pathlib import Path

from .processes import false_clock, shell

CALLS = ("sync", "rename", "link", "unlink", "mkdir", "list", "create", "read", "flip")
SETTINGS = struct.Struct("6i")
COUNTS = struct.Struct(f"{len(CALLS)}i")


class Dials:
    """Each host or client has its own."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        shell(f"cc -O -shared -fPIC -o {folder}/flaky.so {Path(__file__).with_name('flaky.c')}")

    def _dial(self, name: str) -> Path:
        path = self._folder / f"{name}.dial"
        if not path.exists():
            path.write_bytes(bytes(SETTINGS.size + COUNTS.size))
        return path

    def environment(self, name: str, skew_s: int = 0) -> dict[str, str]:
        if not skew_s:
            return {"LD_PRELOAD": str(self._folder / "flaky.so"), "FLAKY": str(self._dial(name))}
        clock = str(self.set_clock(name, skew_s))
        return false_clock() | {"FAKETIME_TIMESTAMP_FILE": clock, "FAKETIME_CACHE_DURATION": "1"}

    def set_clock(self, name: str, skew_s: int) -> Path:
        draft = self._folder / f"{name}.draft"
        draft.write_text(f"{skew_s:+d}")
        return draft.rename(draft.with_suffix(".clock"))

    def set(
        self,
        name: str,
        failures: int = 0,
        delays: int = 0,
        longest_ms: int = 1,
        flips: int = 0,
        calls: Sequence[str] = CALLS,
        only_parts: bool = False,
    ) -> None:
        """flaky.c says what these mean. With none of them, all is sound."""
        kinds = sum(1 << CALLS.index(call) for call in calls)
        with self._dial(name).open("r+b") as file:
            file.write(SETTINGS.pack(failures, delays, longest_ms, flips, kinds, only_parts))

    def struck(self) -> dict[str, int]:
        counts = [COUNTS.unpack_from(it.read_bytes(), SETTINGS.size) for it in self._folder.glob("*.dial")]
        return {f"calls struck: {call}": sum(it[place] for it in counts) for place, call in enumerate(CALLS)}
