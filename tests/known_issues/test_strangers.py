"""What those who may not write a store can still do, and what it costs to keep them out."""

import json
import os
import socket
from pathlib import Path

import pytest

from .expecting import fails_with, require, require_success
from .lab import PATIENCE_S, RANVIER, Lab, execute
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


def container_with_link(target: str, owner: int) -> list[str]:
    """Makes `link`. In a container, root and all colleagues are one user, so any but ours stands for them."""
    container = ["unshare", "--map-root-user"]
    if os.geteuid() != 0 or execute(*container, "true").returncode:
        pytest.skip("this takes root and user namespaces")
    Path("link").symlink_to(target)
    os.lchown("link", owner, owner)
    return container


@fails_with("owner", 61_001, control=0)
def test_in_a_container_a_run_is_removed_through_root_s_link(lab: Lab, owner: int) -> None:
    lab.run(pair(20), duration_ms=1)
    lab.store.chmod(0o755)
    removal = execute(*container_with_link("store", owner), RANVIER, "remove", "link")
    require_success(removal, "this container does not show")


@fails_with("is_contained", True, control=False)
def test_in_a_container_no_run_is_written_through_a_colleague_s_link(lab: Lab, is_contained: bool) -> None:
    Path("private").mkdir(0o700)
    container, lab.store = container_with_link("private", 61_001), Path("link/run")
    done = execute(*(container if is_contained else []), RANVIER, *lab.words(pair(20), duration_ms=1))
    require(not Path("private/run").exists(), "a run was written into the private folder")
    assert "link" in done.stderr
