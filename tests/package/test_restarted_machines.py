"""Machines that a script's launcher starts again, with the arguments that it was given at first."""

import os
import signal
from pathlib import Path

import pytest

import ranvier as rv

RESTARTING = ["sh", "-c", '"$@" & echo $! >> machine; wait $! || exec "$@"', "launcher"]


def test_a_machine_is_started_again_after_a_reset(model: rv.Model) -> None:
    with rv.Simulation(model, "first", launcher=RESTARTING, progress=False) as simulation:
        simulation.run(10)
        simulation.reset("second")
        simulation.run(10)
        os.kill(int(Path("machine").read_text()), signal.SIGKILL)
        simulation.advance(90)
        run = simulation.results
    assert len(Path("machine").read_text().split()) == 1, "the launcher failed, and had to be started anew"
    spikes, undisturbed = run.spikes(), rv.run(run.model, 100, progress=False).spikes()
    assert spikes.times.max() > 10
    assert spikes.times.tolist() == undisturbed.times.tolist()
    assert spikes.neurons.tolist() == undisturbed.neurons.tolist()
    assert not list(Path().glob("*/.ranvier-inputs-*"))


def test_the_store_in_which_machines_began_can_be_removed_after_a_reset(model: rv.Model) -> None:
    with rv.Simulation(model, "first", launcher=RESTARTING, progress=False) as simulation:
        simulation.run(10)
        simulation.reset("second")
        simulation.run(10)
        rv.remove("first")
        with pytest.raises(rv.RanvierError):
            rv.open("first")
        simulation.run(10)
        assert simulation.time == 20


def test_a_machine_shows_that_it_may_write_each_new_store_and_keeps_running(model: rv.Model) -> None:
    def keys_in(store: str) -> list[str]:
        return [it.name for it in Path(store).glob(".ranvier-inputs-*/machine-*")]

    with rv.Simulation(model, "first", launcher=["env"], address="127.0.0.1", progress=False) as simulation:
        simulation.run(10)
        simulation.reset("second")
        simulation.advance(10)
        assert keys_in("second") == keys_in("first") != []


@pytest.mark.parametrize("killing", ["kill -9 $$", "sh -c 'kill -9 $$'; exit"])
def test_a_machine_that_is_killed_before_it_has_called_is_started_again(
    model: rv.Model, killing: str
) -> None:
    launcher = ["sh", "-c", f'test -e killed || {{ touch killed; {killing}; }}; exec "$@"', "launcher"]
    with rv.Simulation(model, "store", launcher=launcher, address="127.0.0.1", progress=False) as simulation:
        assert (simulation.run(10).committed, Path("killed").exists()) == (10, True)
