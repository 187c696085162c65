"""A script has lost a machine that had joined it, and whose connection stays open."""

import signal

import pytest
from known_issues.lab import RANVIER, Lab, Machine, execute, python


def own_network() -> list[str]:
    """The words before a command that has only a loopback interface."""
    words = ["unshare", "--map-root-user", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    if execute(*words, "true").returncode:
        pytest.skip("this takes user namespaces")
    return words


def after_a_loss(lab: Lab, then: str) -> Machine:
    """The script, once its run has gone on without the guest. It listens in a network of its own."""
    script = f"""
        import os, subprocess, sys, ranvier as rv
        cell = rv.NeuronModel("root", "dv/dt = sqrt(level)/ms : 1", params={{"level": 1}})
        cells = (model := rv.Model()).add_population("E", 300, cell)
        simulation = rv.Simulation(model, "store", threads=1, machines=2, address="127.0.0.1")
        joining = ["setpriv", "--pdeathsig=KILL", {RANVIER!r}, "join", "store", "--address=127.0.0.1"]
        guest = subprocess.Popen(joining, stderr=subprocess.DEVNULL)
        simulation.advance(1)
        while not any(it["pid"] == guest.pid for it in rv.open("store").status()["machines"]):
            simulation.advance(1)
        guest.send_signal({signal.SIGSTOP:d})
        simulation.run(1)
        print("the guest is lost", file=sys.stderr)
        {then}
        simulation.advance(1)
        print("it goes on", file=sys.stderr)
    """
    job = lab.start(*own_network(), *python(script))
    lab.wait_for(lambda: job.says("the guest is lost") or job.says("Traceback"))
    assert job.says("the guest is lost"), job.events
    return job


def test_a_script_hears_of_an_invalid_neuron_although_a_guest_is_frozen(lab: Lab) -> None:
    job = after_a_loss(lab, "cells.set(level=-1)")
    lab.wait_for(lambda: job.says("RunError"))


def test_a_script_replaces_its_own_machine_although_a_guest_is_frozen(lab: Lab) -> None:
    kill = "os.kill(simulation._session._machines._process.pid, 9)"
    job = after_a_loss(lab, f"simulation.advance(1); {kill}")
    lab.wait_for(lambda: job.says("it goes on"))


def test_a_later_trial_does_not_wait_for_a_frozen_machine(lab: Lab) -> None:
    job = after_a_loss(lab, "simulation.reset('trial'); simulation.run(1)")

    def waits_again() -> bool:
        return "machines to start" in str(job.events).partition("the guest is lost")[2]

    lab.wait_for(lambda: waits_again() or job.says("it goes on") or job.says("Traceback"))
    assert not waits_again(), job.last_words()
    assert job.says("it goes on"), job.last_words()
