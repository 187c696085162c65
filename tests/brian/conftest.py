"""These tests need Brian 2, which has an environment of its own: run them with `make test-brian`."""

from collections import Counter
from importlib.util import find_spec
from typing import Any

collect_ignore_glob = [] if find_spec("brian2") else ["*.py"]


def pytest_terminal_summary(terminalreporter: Any) -> None:
    reports = [it for outcome in ("passed", "failed") for it in terminalreporter.stats.get(outcome, [])]
    if counts := Counter(value for it in reports for name, value in it.user_properties if name == "example"):
        terminalreporter.write_line(
            "Brian's examples: " + ", ".join(f"{n} {it}" for it, n in counts.most_common())
        )
