"""When a follower of a run has seen its end."""

from ranvier import _holders, _native
from ranvier._text import say


class Follower:
    """One reader that waits for more of the run with this `log`."""

    def __init__(self, log: _native.Log, store: str) -> None:
        self._log, self._store = log, store
        self._scripts: _native.AwaitedScripts | None = None
        self._said: str | None = None

    def is_over(self) -> bool:
        """Return whether the run is finished, and no launch or script is about to take it further."""
        self._scripts = self._scripts or _native.AwaitedScripts(self._log)
        reason = self._scripts.reason_to_wait(self._log, awaits_own=not _holders.holder_of(self._store))
        if not self._log.is_over():
            # A script must not wait for itself.
            _holders.release(self._store)
            return False
        if reason and reason != self._said:
            say(reason)
            self._said = reason
        if not reason and (earlier := self._log.earlier_end()):
            say(f"warning: {earlier}")
        return not reason
