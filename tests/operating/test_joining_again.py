"""A launch that shares its address with another machine joins its run again, with its next address."""

import json
import signal
from pathlib import Path
from typing import Any

import pytest
from known_issues.lab import FOR_EVER_MS, RANVIER, Lab, Machine, call, ranvier
from known_issues.models import driven, network, synapses

from .test_guests import own_network

MODEL = network([driven("E", 500)], [synapses("E", "E", 20, weight=0.02)])
SHARED, NEXT = "192.0.2.1", "192.0.2.2"


def command(lab: Lab) -> list[object]:
    words = [RANVIER, "run", lab.file_of(MODEL), "--out", lab.store, "--duration", FOR_EVER_MS, "--threads=1"]
    return [*words, "--machines=2", "--placement=interleaved", "--no-replan", "--json", "--progress=json"]


def launch(lab: Lab, addresses: list[str], *options: object, prefix: tuple[str, ...] = ()) -> Machine:
    """Start a machine in a network of its own, which has these addresses and no way out."""
    setup = "".join(f"ip address add {it}/24 dev lo && " for it in addresses)
    shell = ["sh", "-c", f'{setup}exec "$@" > summary-{len(addresses)}.json', "sh"]
    return lab.start(*own_network(), *shell, *prefix, *command(lab), *options)


def at_work_alone(lab: Lab, *options: object, prefix: tuple[str, ...] = ()) -> Machine:
    # A new run would wait a minute for its second machine.
    lab.run(MODEL, duration_ms=1)
    machine = launch(lab, [SHARED, NEXT], *options, prefix=prefix)
    lab.wait_for(lambda: machine.reached_ms() > 1)
    return machine


def add_a_twin(lab: Lab, *options: object) -> Machine:
    """It has only the shared address, so it is refused."""
    return launch(lab, [SHARED], *options)


def has_joined_again(lab: Lab) -> bool:
    members = [member for epoch in lab.records("epoch") for member in epoch["members"]]
    return any(NEXT in json.dumps(member) for member in members)


def stop(machine: Machine) -> None:
    machine.process.terminate()
    assert machine.wait() == 75, machine.last_words()


def test_the_summary_covers_the_time_before(lab: Lab) -> None:
    machine = at_work_alone(lab)
    first = lab.committed()
    lab.wait_for(lambda: lab.committed() > first)
    add_a_twin(lab)
    lab.wait_for(lambda: has_joined_again(lab))
    committed = lab.committed()
    lab.wait_for(lambda: lab.committed() > committed)
    stop(machine)
    summary = json.loads(Path("summary-2.json").read_text())
    assert summary["simulated_ms"] == pytest.approx(summary["committed_ms"] - 1, abs=1e-6)


def test_a_stop_is_not_forgotten(lab: Lab) -> None:
    """The stop waits for a paused partner. When that is given up, the recovery takes the twin in."""

    def heartbeats() -> list[Any]:
        files = (it for it in lab.store.glob("notices/*") if "~" not in it.name)
        return [json.loads(it.read_text())["body"] for it in files]

    options = ["--timeout", 20, "--window", FOR_EVER_MS]
    machine = launch(lab, [SHARED, NEXT], *options)
    lab.wait_for(heartbeats)
    beside = ["nsenter", "--target", machine.pid, "--user", "--net", "--preserve-credentials"]
    partner = lab.start(*beside, *command(lab), *options)
    lab.wait_for(lambda: sum(bool(it["step"]) for it in heartbeats()) == 2)
    partner.send(signal.SIGSTOP)
    machine.process.terminate()
    lab.wait_for(lambda: any(it["leaving"] for it in heartbeats()))
    add_a_twin(lab, *options)
    assert machine.wait() == 75
    assert machine.says(f"listening on {NEXT} instead")


def test_the_run_is_not_removed_meanwhile_and_no_former_heartbeat_stays(lab: Lab) -> None:
    machine = at_work_alone(lab)
    [former] = {it.name.partition("~")[0] for it in lab.store.glob("notices/*")}
    add_a_twin(lab)

    def is_refused_until_then() -> bool:
        assert call("remove", lab.store).returncode == 1
        return has_joined_again(lab)

    lab.wait_for(is_refused_until_then)
    stop(machine)
    assert not list(lab.store.glob(f"notices/{former}*"))
    ranvier("verify", lab.store)


def test_it_makes_no_new_run_if_its_own_is_gone(lab: Lab) -> None:
    # Each time that it joins, it begins by deleting its old timeline.
    halt = (
        "strace",
        "-qq",
        "-o",
        "calls",
        "-e",
        "trace=/^unlink",
        "-e",
        "inject=/^unlink:signal=STOP:when=2",
    )
    machine = at_work_alone(lab, "--trace", "timeline", prefix=halt)
    twin = add_a_twin(lab)
    lab.wait_for(lambda: "stopped by" in Path("calls").read_text())
    twin.kill()
    (bin_ := Path("bin")).mkdir()
    for entry in list(lab.store.iterdir()):
        entry.rename(bin_ / entry.name)

    def has_ended() -> bool:
        machine.send(signal.SIGCONT)
        assert not list(lab.store.glob("log/*.json")), "it has made a new run"
        return not machine.is_alive()

    lab.wait_for(has_ended)
    assert machine.wait() == 1
    assert machine.says("this run is gone")
