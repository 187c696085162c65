"""Reading or altering the traffic of a run, or reading its store, gives no way to change a result."""

import json
import os
import re
import shutil
import socket
import zlib
from pathlib import Path
from typing import Any

import pytest
from known_issues.lab import RANVIER, Lab, Machine, execute, output, python, ranvier
from known_issues.models import Tree, cells, driven, network, synapses

from .relay import KINDS, Fault, Kind, Relay

TWO_MACHINES = ["--machines", 2, "--min-machines", 2, "--placement", "interleaved", "--no-replan"]

CLOSED_LOOP = """
    import json, ranvier as rv
    model = rv.Model()
    cells = model.add_population("confidential", 200, "iaf_psc_exp", params={"I_e": 400})
    with rv.Simulation(model, STORE, threads=1, progress=False) as simulation:
        counts = []
        for step in range(60):
            counts.append(len(simulation.advance(5)))
            cells.set(I_e=400 + 7 * step + sum(counts) % 13)
    print(json.dumps([counts, rv.open(STORE).status()["spike_digest"]]))
"""


def volleys() -> Tree:
    """The neurons of `same` all fire in the same steps, so a plain frame repeats one byte many times."""
    same = cells("same", 2000, model="iaf_psc_exp", params={"I_e": 500})
    inputs = [synapses(source, "noisy", 50, weight=0.02) for source in ("same", "noisy")]
    return network([same, driven("noisy", 2000)], inputs)


def run_through(relay: Relay, lab: Lab) -> None:
    """Run two machines whose ranks talk through the relay, and check their spikes."""
    machines = [lab.launch(volleys(), *TWO_MACHINES, duration_ms=300, prefix=relay.prefix) for _ in range(2)]
    assert [machine.wait() for machine in machines] == [0, 0]
    assert_is_right(lab, 300)


def assert_is_right(lab: Lab, duration_ms: float) -> None:
    digest = json.loads(ranvier("status", lab.store, "--json"))["spike_digest"]
    lab.store = lab.folder / "undisturbed"
    assert digest == lab.run(volleys(), duration_ms=duration_ms)["spike_digest"]


def closed_loop(store: str, *prefix: str) -> Any:
    return json.loads(output(*prefix, *python(CLOSED_LOOP.replace("STORE", repr(store)))))


def assert_is_noise(traffic: bytes) -> None:
    assert len(traffic) > 10_000
    assert not re.search(rb"(?s)(.)\1{15}", traffic)
    assert len(zlib.compress(traffic)) > 0.98 * len(traffic)


def test_no_spike_can_be_read_between_machines(lab: Lab, relay: Relay) -> None:
    run_through(relay, lab)
    assert_is_noise(bytes(relay.traffic))


def test_no_order_or_reply_can_be_read_between_a_script_and_its_machine(relay: Relay) -> None:
    closed_loop("classified", *relay.prefix)
    assert not re.search(rb"classified|confidential|--threads|I_e.{0,8}I_e", relay.traffic)
    assert_is_noise(bytes(relay.traffic))


@pytest.mark.parametrize("is_from_caller", [True, False])
@pytest.mark.parametrize("kind", KINDS)
def test_a_frame_that_is_tampered_with_costs_only_time(
    lab: Lab, relay: Relay, kind: Kind, is_from_caller: bool
) -> None:
    relay.fault, store = Fault(kind, is_from_caller, after=20), lab.store
    run_through(relay, lab)
    lab.store = store
    assert relay.connections_at_fault is not None
    assert sum(bool(epoch["members"]) for epoch in lab.records("epoch")) > 1, "it was not refused"


@pytest.mark.parametrize(
    "fault",
    [
        Fault(kind, is_from_caller, after)
        for kind in KINDS
        for is_from_caller in (True, False)
        # The handshake, the order to launch, and the steps of the loop.
        for after in ([0, 1, 2, 30] if kind == "changed" else [0, 30])
    ],
    ids=lambda fault: f"{fault.kind}-{fault.is_from_caller}-{fault.after}",
)
def test_so_does_an_order_or_a_reply(relay: Relay, fault: Fault) -> None:
    relay.fault = fault
    assert closed_loop("store", *relay.prefix) == closed_loop("undisturbed")
    assert relay.connections_at_fault is not None
    assert relay.connections > relay.connections_at_fault


def waiting_script(lab: Lab, options: str) -> Machine:
    """A script that goes on for ever, and whose store all may read."""
    script = f"""
        import ranvier as rv
        (model := rv.Model()).add_population("E", 300, "iaf_psc_exp")
        simulation = rv.Simulation(model, "store", threads=1, address="127.0.0.1", {options})
        while True:
            simulation.advance(1)
    """
    job = lab.start(*python(script))
    lab.wait_for(lambda: len(lab.records("epoch")))
    output("chmod", "-R", "a+rX", lab.store)
    return job


def test_a_reader_of_the_store_and_its_secret_cannot_be_a_guest_and_a_writer_can(
    lab: Lab, relay: Relay
) -> None:
    waiting_script(lab, "machines=2, min_machines=1")
    lab.wait_for(lambda: execute("sh", "-c", "rm -rf copy && cp -a store copy").returncode == 0)
    reader = lab.start(*relay.prefix, RANVIER, "join", "copy", "--address=127.0.0.1")
    writer = lab.start(RANVIER, "join", "store", "--address=127.0.0.1")
    lab.wait_for(lambda: writer.says("serving") and (relay.connections > 10 or reader.says("serving")))
    assert not reader.says("serving")


def test_a_reader_of_a_launcher_s_invitation_cannot_be_a_machine(lab: Lab, relay: Relay) -> None:
    script = waiting_script(lab, "launcher=['env']")
    copy = shutil.copy(next(lab.store.glob(".ranvier-inputs-*/invitation.json")), "copy.json")
    commands = (Path(f"/proc/{pid}/cmdline").read_text().split("\0") for pid in script.ranks())
    controller = next(words[-2] for words in commands if "serve" in words)
    reader = lab.start(*relay.prefix, RANVIER, "serve", copy, controller)
    lab.wait_for(lambda: relay.connections > 10 or reader.ranks())
    assert not reader.ranks()


def test_a_flood_of_connections_costs_only_time(lab: Lab) -> None:
    """One thread hangs up on callers. Halting it stands for a flood from more cores than a test may take."""
    halt = ["strace", "-DD", "-f", "--seccomp-bpf", "-o", os.devnull, "-e", "trace=accept4"]
    halt += ["-e", "inject=accept4:delay_enter=15s:when=1"]
    options = ["--machines", 2, "--placement", "interleaved", "--no-replan", "--timeout", 2]
    flooded = lab.launch(volleys(), *options, "--min-machines", 2, duration_ms=300, prefix=halt)

    def listeners() -> dict[str, list[int]] | None:
        heartbeats = (it for it in lab.store.glob("notices/*") if "~" not in it.name)
        return next((json.loads(it.read_text())["body"]["listeners"] for it in heartbeats), None)

    address = ("127.0.0.1", lab.wait_for(listeners)["ports"][0])
    with pytest.raises(TimeoutError):  # noqa: PT012
        for _ in range(70_000):
            socket.create_connection(address, timeout=2).close()
    other = lab.launch(volleys(), *options, duration_ms=300)
    assert [flooded.wait(), other.wait()] == [0, 0]
    assert_is_right(lab, 300)
