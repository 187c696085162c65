"""A machine whose connection for launches is damaged calls its script again, and still ends with it."""

import os
import signal
from pathlib import Path
from typing import Any

import pytest
from known_issues.lab import RANVIER, Lab, Machine, output, python

from .relay import KINDS, Fault, Relay

BOTH = {"machines": 2, "min_machines": 2, "address": "127.0.0.1", "placement": "interleaved"}
# A guest first looks whether the script listens, and then whether it is admitted.
GUESTS_CONNECTION = 3


def script(store: str, options: dict[str, Any], then: str = "") -> list[str]:
    """Takes steps in a closed loop and in stages, and writes what it has seen to `seen.json`."""
    return python(f"""
        import json, os, pathlib, time, ranvier as rv
        cells = (model := rv.Model()).add_population("E", 200, "iaf_psc_exp", params={{"I_e": 400}})
        with rv.Simulation(model, {store!r}, threads=1, progress=False, **{options!r}) as simulation:
            seen = []
            for step in range(30):
                seen.append(len(simulation.advance(5)))
                cells.set(I_e=400 + 7 * step + sum(seen) % 13)
                if step % 10 == 9:
                    seen.append(int(simulation.run(5).digest, 16))
            pathlib.Path("seen.json").write_text(json.dumps(seen))
            {then}
    """)


def assert_ends_as_if_undisturbed(job: Machine) -> None:
    assert job.wait() == 0, job.last_words()
    seen = Path("seen.json").read_text()
    output(*script("undisturbed", {}))
    assert seen == Path("seen.json").read_text()


def start_guest(lab: Lab, *prefix: str) -> Machine:
    return lab.start(*prefix, RANVIER, "join", "store", "--address=127.0.0.1")


def name_of(fault: Fault) -> str:
    return f"{fault.kind}-{'up' if fault.is_from_caller else 'down'}-{fault.after}"


def faults_of(connection: int) -> list[Fault]:
    """They strike the first message after the handshake, and one that comes while the ranks are at work."""
    places = [(True, 1), (True, 8), (False, 2), (False, 4)]
    return [Fault(kind, *place, connection) for kind in KINDS for place in places]


@pytest.mark.parametrize("fault", faults_of(GUESTS_CONNECTION), ids=name_of)
def test_a_guest_that_the_run_needs_comes_back(lab: Lab, relay: Relay, fault: Fault) -> None:
    relay.fault = fault
    start_guest(lab, *relay.prefix)
    assert_ends_as_if_undisturbed(lab.start(*script("store", BOTH)))
    assert relay.connections_at_fault is not None


@pytest.mark.parametrize("fault", [it for it in faults_of(1) if it.kind == "changed"], ids=name_of)
def test_so_does_one_of_a_launcher_s_machines(lab: Lab, relay: Relay, fault: Fault) -> None:
    relay.fault = fault
    launcher = ["sh", "-c", f'{" ".join(relay.prefix)} "$@" & "$@"; wait', "sh"]
    assert_ends_as_if_undisturbed(lab.start(*script("store", BOTH | {"launcher": launcher})))
    assert relay.connections_at_fault is not None


@pytest.mark.parametrize(
    "fault", [Fault("dropped", *place, 1) for place in [(False, 0), (True, 0), (False, 1)]], ids=name_of
)
def test_a_handshake_that_has_lost_a_message_is_begun_again(lab: Lab, relay: Relay, fault: Fault) -> None:
    relay.fault = fault
    assert_ends_as_if_undisturbed(lab.start(*relay.prefix, *script("store", {})))
    assert relay.connections_at_fault is not None


def test_the_ranks_of_a_guest_that_has_come_back_end_with_a_killed_script(lab: Lab, relay: Relay) -> None:
    """The relay goes on taking calls, so the guest itself cannot know at once that the script is gone."""
    relay.fault = Fault("changed", True, 8, GUESTS_CONNECTION)
    guest, job = start_guest(lab, *relay.prefix), lab.start(*script("store", BOTH, "time.sleep(1e6)"))
    lab.wait_for(Path("seen.json").exists)
    assert relay.connections_at_fault is not None
    assert guest.ranks()
    os.kill(job.pid, signal.SIGKILL)
    lab.wait_for(lambda: not guest.ranks())
    relay.close()
    assert guest.wait() == 0


def test_a_guest_ends_with_its_simulation_although_the_script_has_forked(lab: Lab) -> None:
    guest = start_guest(lab)
    lab.start(*script("store", BOTH, "os.fork() or time.sleep(1e6); simulation.close(); time.sleep(1e6)"))
    assert guest.wait() == 0
    assert Path("seen.json").exists()
