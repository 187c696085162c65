"""What those who may not write a store can still do, and what it costs to keep them out."""

import json
import os
import socket
from pathlib import Path

from .expecting import fails_with, require
from .lab import PATIENCE_S, Lab
from .models import pair


@fails_with("is_outpaced", True, control=False)
def test_a_rank_answers_its_peers_through_a_flood(lab: Lab, is_outpaced: bool) -> None:
    """One thread hangs up on callers. Halting it stands for a flood from more cores than a test may take."""
    halt = ["strace", "-DD", "-f", "--seccomp-bpf", "-o", os.devnull, "-e", "trace=accept4"]
    halt += ["-e", "inject=accept4:delay_enter=30s"]
    lab.launch(pair(20), "--machines", 2, "--timeout", 600, prefix=halt if is_outpaced else [])

    def listeners() -> dict[str, list[int]] | None:
        heartbeats = (it for it in lab.store.glob("notices/*") if "~" not in it.name)
        return next((json.loads(it.read_text())["body"]["listeners"] for it in heartbeats), None)

    address = ("127.0.0.1", lab.wait_for(listeners)["ports"][0])
    for _ in range(min(int(Path("/proc/sys/net/core/somaxconn").read_text()), 65_535) + 100):
        try:
            # A thread that is only late gets all the time that it needs.
            socket.create_connection(address, timeout=2 if is_outpaced else PATIENCE_S).close()
        except TimeoutError:
            require(False, "its peers would take its host for gone")
