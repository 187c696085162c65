"""A script that is told to stop while it waits has its run commit, and gets a `StoppedError`."""

import contextlib
import itertools
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path
from typing import Any

import pytest
from known_issues.lab import children_of, within

import ranvier as rv

from .test_edits import QUIET
from .test_random_loops import TWO_MACHINES

# It signals itself once its run has committed something.
SCRIPT = """
import os, pathlib, threading, time
import ranvier as rv

def stop():
    while not (logs := [it for it in pathlib.Path("store").glob("**/log") if ".sweep" not in it.parts]):
        time.sleep(0.05)
    run = rv.open(logs[0].parent, wait=True)
    while not run.committed:
        time.sleep(0.05)
    os.kill(os.getpid(), {number})

threading.Thread(target=stop, daemon=True).start()
model, quiet = rv.Model(), dict(threads=1, progress=False)
model.add_population("E", 1000, poisson=rv.Poisson(100, 1))
try:
    {call}
except rv.StoppedError as error:
    print(error)
"""
LIVING = "with rv.Simulation(model, 'store', **quiet) as it: it"


def said_by(call: str, number: int = signal.SIGTERM) -> str:
    script = SCRIPT.format(call=call, number=int(number))
    return subprocess.check_output([sys.executable, "-c", script], text=True, timeout=300)


@pytest.mark.parametrize(
    ("call", "number"),
    [
        ("rv.run(model, 'store', 1e8, **quiet)", signal.SIGTERM),
        (f"{LIVING}.run(1e8)", signal.SIGUSR1),
        (f"{LIVING}.advance(1e8)", signal.SIGTERM),
    ],
)
def test_the_run_has_committed_when_the_error_comes(call: str, number: int) -> None:
    said = said_by(call, number)
    assert f"stopped with {rv.open('store').committed:.12g} ms committed" in said


def test_a_sweep_stops_too() -> None:
    assert "stopped" in said_by("rv.sweep(model, 'store', 1e8, cores=1, **quiet)")


def test_a_machine_that_has_joined_by_hand_does_not_keep_the_script_waiting() -> None:
    with subprocess.Popen([sys.executable, "-m", "ranvier", "join", "store", "--address=127.0.0.1"]) as guest:
        try:
            call = LIVING.replace("**quiet", "machines=2, address='127.0.0.1', **quiet")
            assert "stopped" in said_by(f"{call}.run(1e8)")
        finally:
            guest.kill()


def test_the_handlers_of_a_script_stay(model: rv.Model) -> None:
    before = signal.getsignal(signal.SIGTERM), signal.signal(signal.SIGUSR1, signal.SIG_IGN)
    try:
        rv.run(model, 1, **QUIET)
    finally:
        own = signal.signal(signal.SIGUSR1, before[1])
    assert (signal.getsignal(signal.SIGTERM), own) == (before[0], signal.SIG_IGN)


def ended_by(call: str, number: int = signal.SIGTERM) -> int:
    script = SCRIPT.format(call=call, number=int(number))
    return subprocess.run([sys.executable, "-c", script], timeout=300, check=False).returncode


def test_the_worker_of_a_pool_dies_of_the_signal_as_the_pool_expects() -> None:
    call = """import multiprocessing
    worker = multiprocessing.get_context("fork").Process(target=lambda: rv.run(model, "own", 1e8, **quiet))
    worker.start()
    next(rv.open("own", wait=True).follow())
    worker.terminate()
    worker.join()
    os._exit(-worker.exitcode)"""
    assert ended_by(call) == signal.SIGTERM


def test_a_stop_is_not_lost_while_a_simulation_that_nothing_refers_to_ends() -> None:
    call = """(it := rv.Simulation(model, **quiet)).advance(1)
    machines = it._session._machines
    machines.finish_run = lambda **_: machines.call(lambda _: os.kill(os.getpid(), 15))
    del it"""
    assert ended_by(call) == -signal.SIGTERM


def test_the_handlers_of_native_code_stay() -> None:
    call = """import faulthandler, signal
    faulthandler.register(signal.SIGUSR1, all_threads=False)
    rv.run(model, 1, **quiet)
    signal.raise_signal(signal.SIGUSR1)"""
    assert ended_by(call) == 0


def stop_the_machines(number: int) -> None:
    """Signal the machines of this process's simulation, and wait until they have left."""
    machines = [it for it in descendants_of(os.getpid()) if is_machine(it)]
    assert machines
    for machine in machines:
        os.kill(machine, number)
    assert within(300, lambda: not any(map(is_machine, machines)))


def descendants_of(pid: int) -> list[int]:
    return [it for child in children_of(pid) for it in (child, *descendants_of(child))]


def is_machine(pid: int) -> bool:
    with contextlib.suppress(OSError):
        words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        return (
            "serve" in words and words[0] != "sh" and str(Path.cwd()) in os.path.realpath(f"/proc/{pid}/cwd")
        )
    return False


@pytest.mark.parametrize(
    ("before", "after", "number", "options"),
    [
        *((*it, signal.SIGTERM, {}) for it in itertools.product(["run", "advance"], repeat=2)),
        ("run", "run", signal.SIGINT, {}),
        ("run", "advance", signal.SIGUSR1, TWO_MACHINES),
        ("advance", "run", signal.SIGTERM, TWO_MACHINES),
    ],
)
def test_a_signal_to_the_machines_between_two_calls_stops_the_script_once(
    model: rv.Model, before: str, after: str, number: int, options: dict[str, Any]
) -> None:
    with rv.Simulation(model, "store", **QUIET | options) as simulation:
        for _ in range(2):
            getattr(simulation, before)(1)
            time = simulation.results.committed
            stop_the_machines(number)
            with pytest.raises(rv.StoppedError):
                getattr(simulation, after)(1)
            assert simulation.time == time
        assert simulation.run_until(9).digest == rv.run(model, 9, **QUIET).digest


@pytest.mark.parametrize("before", ["run", "advance"])
def test_a_signal_to_the_machine_after_the_last_call_is_raised_by_closing(
    model: rv.Model, before: str
) -> None:
    """Or else a script would go on with its next simulation."""
    simulation = rv.Simulation(model.copy(), "store", **QUIET)
    getattr(simulation, before)(1)
    assert simulation.results.committed == 1
    stop_the_machines(signal.SIGTERM)
    simulation.set(next(iter(model.populations)), V_m=-56)
    with pytest.raises(rv.StoppedError):
        simulation.close()
    with rv.Simulation(model.copy(), "live", **QUIET) as live:
        live.run(1)
        live.set(next(iter(model.populations)), V_m=-56)
        assert live.run(8).digest == rv.run("store", "store", 9, **QUIET).digest


def test_so_is_one_to_all_machines_of_a_launcher(model: rv.Model) -> None:
    launcher = ["sh", "-c", '"$@" & echo $! > pids; "$@" & echo $! >> pids; wait $(cat pids)', "sh"]
    options: dict[str, Any] = QUIET | {"launcher": launcher, "machines": 2, "address": "127.0.0.1"}
    simulation = rv.Simulation(model, "store", **options)
    simulation.run(1)
    for pid in Path("pids").read_text().split():
        os.kill(int(pid), signal.SIGTERM)
    machines = simulation._session._machines
    assert machines
    assert within(300, lambda: not machines.are_machines_running())
    with pytest.raises(rv.StoppedError):
        simulation.close()


@pytest.mark.parametrize("name", ["TERM", "USR1"])
def test_a_signal_that_comes_before_a_machine_can_handle_it_is_a_stop_too(model: rv.Model, name: str) -> None:
    options: dict[str, Any] = QUIET | {"launcher": ["sh", "-c", f"kill -{name} $$"], "address": "127.0.0.1"}
    with pytest.raises(rv.StoppedError), rv.Simulation(model, "store", **options) as simulation:
        simulation.advance(1)
    with pytest.raises(rv.StoppedError):
        rv.run(model, "store", 1, **options)


def test_the_stop_of_a_stage_after_a_loop_names_what_that_stage_has_committed(model: rv.Model) -> None:
    def stop_once_it_has_committed() -> None:
        within(300, lambda: rv.open("store").committed > 1)
        stop_the_machines(signal.SIGTERM)

    with rv.Simulation(model, "store", **QUIET) as simulation:
        simulation.advance(1)
        assert simulation.results.committed == 1
        threading.Thread(target=stop_once_it_has_committed).start()
        with pytest.raises(rv.StoppedError) as caught:
            simulation.run(1e7)
        assert f"stopped with {rv.open('store').committed:.12g} ms committed" in str(caught.value)
