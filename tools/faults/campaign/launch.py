"""One `ranvier run` on a host of its own, with all that it says."""

import json
import subprocess
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from tools.faults.record import Entry
from tools.simulators.commands import RANVIER

from .processes import descendants, now, send, wait_for


class Launch:
    """Its `code` is None for as long as it lives."""

    def __init__(
        self,
        host: str,
        arguments: Sequence[object],
        environment: dict[str, str],
        trace: Callable[[str], None],
    ) -> None:
        self.host, self.began, self.arguments = host, now(), [str(word) for word in arguments]
        self.events: list[Entry] = []
        self.lines: list[str] = []
        self.signals: list[tuple[float, int]] = []
        self.summary: Entry | None = None
        self.code: int | None = None
        self.ended = float("inf")
        self.may_fail = False
        enter = ["nsenter", f"--net=/run/netns/{host}", "unshare", "--uts"]
        enter += ["sh", "-c", 'hostname "$0" && exec "$@"', host, "env"]
        enter += [f"{name}={value}" for name, value in environment.items()]
        self._process = subprocess.Popen(
            [*enter, str(RANVIER), "run", *self.arguments, "--progress", "json", "--json"],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            process_group=0,
            text=True,
        )
        self.pid = self._process.pid
        threading.Thread(target=self._listen, args=[trace], daemon=True).start()

    def _listen(self, trace: Callable[[str], None]) -> None:
        assert self._process.stderr
        assert self._process.stdout
        for line in self._process.stderr:
            try:
                event = json.loads(line) | {"t": now()}
                self.events.append(event)
                if event["event"] != "progress":
                    trace(f"  {self.host}: {event['text']}")
            except (ValueError, TypeError):
                self.lines.append(line.rstrip())
                trace(f"  {self.host}! {line.rstrip()}")
        printed = self._process.stdout.read()
        self.summary = json.loads(printed) if printed.strip() else None
        code = self._process.wait()
        self.ended, self.code = now(), code
        trace(f"  {self.host} exits with {code}")

    def option(self, name: str) -> str:
        return self.arguments[self.arguments.index(name) + 1]

    def last(self, kind: str) -> Entry:
        return next((event for event in reversed(self.events) if event["event"] == kind), {})

    def reached_ms(self, epoch: int) -> float:
        """How far it said that it had come while that epoch was its latest."""
        latest, reached_ms = None, 0.0
        for event in self.events:
            if event["event"] == "epoch":
                latest = event["number"]
            elif event["event"] == "progress" and latest == epoch:
                reached_ms = event["simulated_ms"]
        return reached_ms

    def is_awake(self, since: float, until: float) -> bool:
        """Whether it lived all that time, and was neither paused nor told to leave."""
        signals = [(when, number) for when, number in self.signals if when < until]
        is_left_alone = all(when < since and number in (SIGSTOP, SIGCONT) for when, number in signals)
        is_paused = bool(signals) and signals[-1][1] == SIGSTOP
        return self.began < since and until < self.ended and is_left_alone and not is_paused

    def ranks(self) -> list[int]:
        """None while the commands that lead into its namespaces still run."""
        with suppress(OSError):
            if Path(f"/proc/{self.pid}/exe").samefile(RANVIER):
                return descendants(self.pid)
        return []

    def signal(self, number: int, with_ranks: bool = False) -> None:
        if self.code is None:
            self.signals.append((now(), number))
            send([self.pid, *(self.ranks() if with_ranks else [])], number)

    def pause(self) -> None:
        self.signal(SIGSTOP, with_ranks=True)

    def wake(self) -> None:
        self.signal(SIGCONT, with_ranks=True)

    def wait(self, seconds: float) -> bool:
        return wait_for(lambda: self.code is not None, seconds)
