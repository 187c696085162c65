"""What those who may not write a store can still do, and what it costs to keep them out."""

import json
import os
import socket
import subprocess
from pathlib import Path

import pytest

from .expecting import fails, mostly_fails, mostly_passes, require
from .lab import RANVIER, Lab, ranvier
from .models import pair


@pytest.mark.parametrize(
    "delay", [pytest.param("1us", id="control", marks=mostly_passes), pytest.param("10s", marks=mostly_fails)]
)
def test_a_rank_answers_its_peers_through_a_flood(lab: Lab, delay: str) -> None:
    """One thread hangs up on callers. Slowing it stands for a flood from more cores than a test may take."""
    slow = ["strace", "-DD", "-f", "--seccomp-bpf", "-o", os.devnull, "-e", "trace=accept4"]
    lab.launch(pair(20), "--machines", 2, prefix=[*slow, "-e", f"inject=accept4:delay_enter={delay}"])

    def listeners() -> dict[str, list[int]] | None:
        heartbeats = (it for it in lab.store.glob("notices/*") if "~" not in it.name)
        return next((json.loads(it.read_text())["body"]["listeners"] for it in heartbeats), None)

    address = ("127.0.0.1", lab.wait_for(listeners)["ports"][0])
    for _ in range(min(int(Path("/proc/sys/net/core/somaxconn").read_text()), 65_535) + 100):
        try:
            socket.create_connection(address, timeout=2).close()
        except TimeoutError:
            require(False, "its peers would take its host for gone")


@fails
def test_in_a_container_a_run_is_removed_through_root_s_link(lab: Lab) -> None:
    """There, root and all colleagues are one and the same user. Any user but ours stands for them."""
    container = ["unshare", "--map-root-user"]
    if os.geteuid() != 0 or subprocess.run([*container, "true"]).returncode:
        pytest.skip("this takes root and user namespaces")
    ranvier("run", lab.file_of(pair(20)), "--out", "run", "--duration", 1, "--threads", 1)
    Path("run").chmod(0o755)
    Path("link").symlink_to("run")
    os.lchown("link", 61_001, 61_001)
    removal = subprocess.run([*container, RANVIER, "remove", "link"], capture_output=True, timeout=300)
    require(removal.returncode == 0, removal.stderr)


@fails
def test_in_a_container_no_run_is_written_through_a_colleague_s_link(lab: Lab) -> None:
    container = ["unshare", "--map-root-user"]
    if os.geteuid() != 0 or subprocess.run([*container, "true"]).returncode:
        pytest.skip("this takes root and user namespaces")
    Path("private").mkdir(0o700)
    Path("link").symlink_to("private")
    os.lchown("link", 61_001, 61_001)
    launch = [
        str(RANVIER),
        "run",
        str(lab.file_of(pair(20))),
        "--out=link/run",
        "--duration=1",
        "--threads=1",
    ]
    subprocess.run([*container, *launch], capture_output=True, timeout=300)
    require(not Path("private/run").exists(), "a run was written into the private folder")
