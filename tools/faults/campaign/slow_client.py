"""A command whose calls on a directory are slow, so that a pause finds it in the middle of its work."""

import os
import subprocess
from signal import SIGKILL

from tools.simulators.commands import RANVIER

from .lab import Lab


class SlowClient:
    """What it prints goes to `path`."""

    def __init__(self, lab: Lab, verb: str, *options: object) -> None:
        lab.counts["slow clients"] += 1
        self._lab, self._name = lab, f"client{lab.counts['slow clients']}"
        self.words, self.path = [verb, *map(str, options)], lab.folder / f"{self._name}.csv"
        lab.dials.set(self._name, delays=1000, longest_ms=40)
        with self.path.open("wb") as out:
            self.process = subprocess.Popen(
                [str(RANVIER), verb, lab.store, *self.words[1:]],
                stdout=out,
                stderr=subprocess.PIPE,
                text=True,
                env=os.environ | lab.dials.environment(self._name),
                process_group=0,
            )

    def signal(self, number: int) -> None:
        if self.process.poll() is None:
            os.killpg(self.process.pid, number)

    def finish(self) -> tuple[int, str, bytes]:
        """Its exit code, its complaint and its output. It is killed if it does not end within a minute."""
        self._lab.dials.set(self._name)
        try:
            said = self.process.communicate(timeout=60)[1]
        except subprocess.TimeoutExpired:
            self.signal(SIGKILL)
            said = "it does not end"
        printed = self.path.read_bytes()
        self.path.unlink()
        self._lab.trace(f"  {self.words} exits with {self.process.wait()}: {said[-200:].strip()}")
        return self.process.returncode, said, printed
