"""What the command prints with `--json --progress=json`, and what that says of how its launch has ended."""

from __future__ import annotations

import json
from collections import deque
from typing import Any

from ranvier import _command
from ranvier.errors import (
    DifferentRunError,
    ModelError,
    RanvierError,
    RunawayError,
    RunError,
    StoppedError,
    StoreError,
    UsageError,
)

_FAILURES: dict[str, type[RanvierError]] = {
    "model": ModelError,
    "refused": UsageError,
    "store": StoreError,
    "different": DifferentRunError,
    "runaway": RunawayError,
}


class Output:
    """The lines of one launch, from all its machines.

    Attributes:
        progress: The latest report.
        summary: That of a machine which has finished, or else the latest.
    """

    def __init__(self) -> None:
        self.progress: dict[str, Any] | None = None
        self.summary: dict[str, Any] = {}
        # What was committed when the latest machine left unfinished.
        self._stopped_at_ms: float | None = None
        self._failure: dict[str, Any] | None = None
        self._other_lines: deque[str] = deque(maxlen=20)

    def take(self, line: str) -> dict[str, Any] | None:
        """Take in a line, and return its event if that may be news for the user."""
        # A launcher may put the machine's name first.
        try:
            told: dict[str, Any] = json.loads(line[line.index('{"') :])
        except ValueError:
            told = {}
        match told:
            case {"event": "progress"}:
                self.progress = told
            case {"event": "failed"}:
                self._failure = self._failure or told
            case {"event": _}:
                return told
            case {"spike_digest": _}:
                # A stage that follows `advance` first ends the launch of that, which has a summary too.
                is_later = told["finished"] and told["committed_ms"] > self.summary.get("committed_ms", 0)
                self.summary = told if is_later or not self.summary.get("finished") else self.summary
                if not told["finished"]:
                    self._stopped_at_ms = told["committed_ms"]
            case _ if line.startswith("warning: ") or ": warning: " in line:
                return {"event": "warning", "text": line[line.index("warning: ") :].rstrip()}
            case _:
                self._other_lines.append(line.removesuffix("\n") + "\n")
        return None

    def failure(self, code: int) -> RanvierError:
        """Return the error for a launch that has ended unfinished, with this exit code."""
        if self._failure:
            kind = _FAILURES.get(self._failure["kind"], RunError)
            return kind(_command.as_keywords(self._failure["message"]))
        if self._stopped_at_ms is not None:
            return StoppedError(
                f"stopped with {self._stopped_at_ms:.12g} ms committed; the same call resumes"
            )
        if code in _command.STOPPED:
            return StoppedError("stopped before the store could be read; the same call resumes")
        return _command.complaint(code, "".join(self._other_lines), RunError)
