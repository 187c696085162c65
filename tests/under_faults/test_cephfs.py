"""A store on a real CephFS, which each machine has mounted for itself."""

import os
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from lab import FOR_EVER_MS, MODEL, PATIENCE_S
from tools.simulators.activity import Json
from tools.simulators.commands import RANVIER, output_of, summary_of

# What docs/clusters.md recommends.
SERVER_SETTINGS = {
    "mds_cap_revoke_eviction_timeout": "3",
    "mds_tick_interval": "1",
    "mds_session_blocklist_on_evict": "false",
}


def await_commit(store: Path, machines: int) -> Json:
    """Waits until an epoch of so many machines has committed."""
    first_ms: dict[int, float] = {}
    deadline_s, status = time.time() + PATIENCE_S, {}
    while time.time() < deadline_s:
        time.sleep(0.2)
        try:
            status = summary_of(RANVIER, "status", store, "--json")
        except RuntimeError:
            continue  # The run has not been founded yet.
        began_ms = first_ms.setdefault(status["epochs"], status["committed_ms"])
        members = [machine for machine in status["machines"] if machine["ranks"]]
        if len(members) == machines and status["committed_ms"] > began_ms:
            return status
    raise AssertionError(f"still {status}")


@pytest.mark.skipif("RANVIER_TEST_CEPHFS" not in os.environ, reason="`make test-cephfs` runs it")
def test_a_leader_that_freezes_with_its_mount_is_replaced_and_comes_back(tmp_path: Path) -> None:
    for name, value in SERVER_SETTINGS.items():
        output_of("ceph", "config", "set", "mds", name, value)
    mounts = Path(os.environ["RANVIER_TEST_CEPHFS"])
    stores = [mounts / str(client) / "store" for client in range(3)]
    options = f"--duration {FOR_EVER_MS} --machines 3 --placement area --address 127.0.0.1".split()

    with ExitStack() as cleanup:
        runs = []
        for store in stores:
            command = [str(RANVIER), "run", *MODEL, "--out", str(store), *options]
            runs.append(cleanup.enter_context(subprocess.Popen(command, process_group=0)))
            cleanup.callback(runs[-1].kill)
        leader_pid = next(it["pid"] for it in await_commit(stores[0], 3)["machines"] if it["leads"])
        frozen = [run.pid for run in runs].index(leader_pid)
        client_pid = int((mounts / f"{frozen}.pid").read_text())
        healthy_store = stores[frozen - 1]

        os.killpg(leader_pid, signal.SIGSTOP)
        os.kill(client_pid, signal.SIGSTOP)
        try:
            await_commit(healthy_store, 2)
        finally:
            os.kill(client_pid, signal.SIGCONT)
            os.killpg(leader_pid, signal.SIGCONT)
        await_commit(healthy_store, 3)

    end_ms = summary_of(RANVIER, "status", healthy_store, "--json")["committed_ms"] + 200
    finished, undisturbed = (
        summary_of(RANVIER, "run", *MODEL, "--out", store, "--duration", end_ms, "--json")
        for store in (healthy_store, tmp_path / "undisturbed")
    )
    assert finished["spike_digest"] == undisturbed["spike_digest"]
    output_of(RANVIER, "verify", healthy_store)
