"""Faults of the connections between a script and its machines."""

import os
import resource
import select
import socket
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

import ranvier as rv

LOOP = """
import sys
from tests.package.test_script_links import *

with rv.Simulation(firing(), sys.argv[1], threads=1, progress=False) as simulation:
    simulation.advance(20)
    exec(sys.argv[2])
    simulation.advance(20)
"""


def firing() -> rv.Model:
    model = rv.Model()
    model.add_population("E", 10, params={"I_e": 600})
    return model


def tcp_sockets() -> list[socket.socket]:
    """Copies of this process's own."""
    found = []
    for path in sorted(Path("/proc/self/fd").iterdir()):
        with suppress(OSError):
            if path.is_socket():
                found.append(socket.socket(fileno=os.dup(int(path.name))))
    return [it for it in found if it.family == socket.AF_INET and it.type == socket.SOCK_STREAM]


def break_connection(place: int) -> None:
    accepted = [it for it in tcp_sockets() if not it.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN)]
    accepted[place].shutdown(socket.SHUT_RDWR)


def cut_until_the_machine_leaves() -> None:
    """Its lines of progress are on their way all that time, so the kernel sends no probe."""
    port = tcp_sockets()[0].getsockname()[1]
    rules = f"type filter hook input priority 0; tcp dport {port} drop; tcp sport {port} drop;"
    subprocess.run(["nft", f"table ip cut {{ chain in {{ {rules} }}; }}"], check=True)
    # Another thread waits for the same child.
    with suppress(ChildProcessError):
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)
    subprocess.run(["nft", "delete table ip cut"], check=True)


def assert_goes_on(folder: Path, fault: str) -> None:
    own_network = ["unshare", "--map-root-user", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    command = [*own_network, sys.executable, "-c", LOOP, str(folder / "store"), fault]
    subprocess.run(command, check=True, timeout=300, cwd=Path(__file__).parents[2])
    calm = rv.run(firing(), folder / "calm", 40, threads=1, progress=False)
    assert rv.open(folder / "store").status()["spike_digest"] == calm.status()["spike_digest"]


@pytest.mark.parametrize("place", range(3))
def test_a_loop_goes_on_if_any_one_of_its_connections_breaks(tmp_path: Path, place: int) -> None:
    assert_goes_on(tmp_path, f"break_connection({place})")


def test_a_machine_leaves_if_it_cannot_reach_its_script(tmp_path: Path) -> None:
    assert_goes_on(tmp_path, "cut_until_the_machine_leaves()")


def crowd(simulation: rv.Simulation) -> list[socket.socket]:
    """More idle callers than its backlog takes, while the script accepts none."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    address = tcp_sockets()[0].getsockname()
    callers = [socket.create_connection(address) for _ in range(1500)]
    # It accepts in order, so it has met all of them when it greets the last.
    while not is_readable(callers[-1]):
        simulation.scale_weights(1)
        simulation.get("E", "V_m")
    assert len(list(Path("/proc/self/fd").iterdir())) - len(callers) < 200
    return callers


def is_readable(connection: socket.socket) -> bool:
    poll = select.poll()
    poll.register(connection, select.POLLIN)
    return bool(poll.poll(0))


def test_idle_connections_to_its_port_neither_end_nor_hang_a_script(tmp_path: Path) -> None:
    assert_goes_on(tmp_path, "callers = crowd(simulation)")


def test_a_script_listens_only_on_its_address() -> None:
    with rv.Simulation(firing(), "store", launcher=["env"], address="127.0.0.7", threads=1) as simulation:
        simulation.advance(1)
        ports = [it for it in tcp_sockets() if it.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN)]
        assert {it.getsockname()[0] for it in ports} - {"127.0.0.1"} == {"127.0.0.7"}


def test_a_guest_ends_with_a_killed_script_whose_forked_child_lives_on() -> None:
    script = """if True:
        import os, sys, ranvier as rv
        (model := rv.Model()).add_population("E", 200)
        both = dict(machines=2, min_machines=2, address="127.0.0.1", placement="interleaved")
        (simulation := rv.Simulation(model, "store", threads=1, progress=False, **both)).advance(5)
        if not os.fork():
            print("forked", flush=True)
        os.read(0, 1)
        os._exit(0)
    """
    joining = [sys.executable, "-m", "ranvier", "join", "store", "--address=127.0.0.1"]
    pipes: dict[str, Any] = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(joining) as guest, subprocess.Popen([sys.executable, "-c", script], **pipes) as job:
        try:
            assert job.stdout
            assert job.stdout.readline() == "forked\n"
            job.kill()
            guest.wait(300)
        finally:
            guest.kill()
