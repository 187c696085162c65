"""A script or a machine that has waited for a minute says what for. These tests take that minute."""

import os
import signal
import subprocess
import sys
from collections.abc import Iterable

SCRIPT = """
import os, pathlib, signal
import ranvier as rv

model = rv.Model()
model.add_population("E", 10, poisson=rv.Poisson(8000, 24))
with rv.Simulation(model, "store", threads=1, progress=False, **{options}) as simulation:
    {calls}
"""
PAUSE_THE_MACHINE = """simulation.advance(1)
    [machine] = " ".join(it.read_text() for it in pathlib.Path("/proc/self/task").glob("*/children")).split()
    print(machine, flush=True)
    os.killpg(int(machine), signal.SIGSTOP)
    simulation.advance(1)"""


def started(calls: str, **options: object) -> subprocess.Popen[str]:
    command = ["timeout", "300", sys.executable, "-c", SCRIPT.format(calls=calls, options=options)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def said_through(words: str, lines: Iterable[str]) -> str:
    said = ""
    for line in lines:
        said += line
        if words in line:
            return said
    raise AssertionError(f"it has only said: {said}")


def test_a_script_names_the_machine_that_does_not_answer_and_then_goes_on() -> None:
    with started(PAUSE_THE_MACHINE) as script:
        assert script.stdout
        machine = int(script.stdout.readline())
        try:
            said = said_through("a machine that does not answer", script.stdout)
        finally:
            os.killpg(machine, signal.SIGCONT)
        assert "this script has seen no progress for 6" in said
        assert "It waits in a call on its simulation, for its machines" in said
        assert "lead to step 20" in said
        assert "0 of 1 ranks have replied" in said
        assert script.wait() == 0


def test_a_machine_tells_the_state_of_its_protocol() -> None:
    calls = "rv.run(model, 'few', 1, machines=2, min_machines=2, address='127.0.0.1', progress=False)"
    with started(calls) as script:
        assert script.stdout
        try:
            said = said_through("is in epoch", script.stdout)
        finally:
            script.terminate()
        assert "this machine has seen no progress for 6" in said
        assert "step 0 committed" in said
        assert "it waits for machines" in said.splitlines()[-1]
