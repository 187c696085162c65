"""What other processes make of a run whose `Simulation` has not been closed."""

import shutil
import signal
import sys
from pathlib import Path

import pytest
from known_issues.lab import QUIET, RANVIER, Lab, call, ranvier
from known_issues.models import pair

import ranvier as rv

STAGE = """
import time, ranvier as rv
model = rv.Model()
model.add_population("E", 1, params={"I_e": 900})
simulation = rv.Simulation(model, "store", threads=1, progress=False)
simulation.run(50)
"""


def opened() -> rv.Simulation:
    return rv.Simulation(rv.Model.from_dict(pair(20)), "store", **QUIET)


@pytest.mark.parametrize(
    "line",
    [
        "rv.run(s.model.copy(), 'fork', 6, start_from='store', **QUIET)",
        "rv.run('store', 'store', 6, **QUIET)",
        "list(rv.open('store').follow())",
        "s.run(1), call('run', 'store', '--out=store', '--duration=6')",
    ],
)
@pytest.mark.parametrize("step", ["run", "advance"])
def test_it_is_not_removed_after_its_script_has_turned_to_the_store(step: str, line: str) -> None:
    with opened() as simulation:
        getattr(simulation, step)(5)
        eval(line, globals() | {"s": simulation})
        assert "has a simulation of it open" in call("remove", "store").stderr
    ranvier("remove", "store")


def test_nor_while_its_script_repeats_stored_calls() -> None:
    for _ in range(2):
        with opened() as simulation:
            simulation.advance(5)
            assert call("remove", "store").returncode


def test_nor_after_another_script_has_repeated_its_stage(lab: Lab) -> None:
    exec(STAGE, names := dict[str, rv.Simulation]())
    with names["simulation"]:
        assert lab.start(sys.executable, "-c", STAGE).wait() == 0
        assert "has a simulation of it open" in call("remove", "store").stderr


def test_a_follower_ends_in_its_copy(lab: Lab) -> None:
    with opened() as simulation:
        simulation.run(5)
        shutil.copytree("store", "copy", ignore=shutil.ignore_patterns("*~*", "notices"))
        assert lab.start(RANVIER, "spikes", "copy", "--follow").wait() == 0


def test_a_follower_outlasts_the_death_of_the_script_and_a_later_one_ends(lab: Lab) -> None:
    script = lab.start(sys.executable, "-c", STAGE + "open('staged', 'w'); time.sleep(9999)")
    lab.wait_for(Path("staged").exists)
    follower = lab.start("sh", "-c", f"exec {RANVIER} spikes store --follow > followed")
    lab.wait_for(lambda: follower.says("has not closed its simulation"))
    script.kill()
    script.wait()
    assert lab.start(RANVIER, "spikes", "store", "--follow").wait() == 0
    assert sum(map(len, rv.open("store").follow())) > 0
    assert lab.start(sys.executable, "-c", STAGE + "simulation.run(50)").wait() == 0
    assert follower.wait() == 0
    assert Path("followed").read_text() == ranvier("spikes", "store")


def test_a_suspended_script_keeps_its_run_after_another_has_only_read_it(lab: Lab) -> None:
    """As of one on another host, nothing is certain of it."""
    script = lab.start(sys.executable, "-c", STAGE + "open('staged', 'w'); time.sleep(9999)")
    lab.wait_for(Path("staged").exists)
    script.send(signal.SIGSTOP)
    assert lab.start(sys.executable, "-c", STAGE).wait() == 0
    assert "has a simulation of it open" in call("remove", "store").stderr


def test_a_script_that_fails_after_its_last_stage_has_taken_over_from_a_killed_one(lab: Lab) -> None:
    assert lab.start(sys.executable, "-c", STAGE + "import os; os._exit(9)").wait() == 9
    assert any(Path("store").glob("probes/*-script"))
    assert lab.start(sys.executable, "-c", STAGE + "simulation.run(50); 1 / 0").wait() == 1
    assert not any(Path("store").glob("probes/*-script"))
