"""A run whose launches ask for different ends, as the stages of a script do."""

import signal

import pytest
from known_issues.lab import QUIET, RANVIER, Lab, execute, ranvier, retired_in
from known_issues.models import pair

import ranvier as rv


def test_a_follower_waits_for_a_script_between_two_stages(lab: Lab) -> None:
    followed = lab.folder / "followed.csv"
    with rv.Simulation(rv.Model.from_dict(pair(20)), lab.store, **QUIET) as simulation:
        simulation.run(50)
        follower = lab.start("sh", "-c", f"exec {RANVIER} spikes {lab.store} --follow > {followed}")
        assert follower.exit_code(3) is None
        simulation.run(50)
    assert follower.wait() == 0
    assert followed.read_text() == ranvier("spikes", lab.store)


def test_a_script_that_follows_its_own_run_does_not_wait_for_itself(lab: Lab) -> None:
    with rv.Simulation(rv.Model.from_dict(pair(20)), lab.store, **QUIET) as simulation:
        spikes = simulation.run(50).spikes()
        assert sum(map(len, rv.open(lab.store).follow())) == len(spikes)


def test_the_run_of_a_script_is_not_removed_between_two_stages(lab: Lab) -> None:
    with rv.Simulation(rv.Model.from_dict(pair(20)), lab.store, **QUIET) as simulation:
        simulation.run(50)
        assert "has a simulation of it open" in execute(RANVIER, "remove", lab.store).stderr
        assert simulation.run(50).committed == 100
    rv.remove(lab.store, retired=rv.remove(lab.store))
    assert [it for it in lab.store.rglob("*") if it.is_file() and it.parent.name != "run-log"] == []


def test_a_shorter_launch_that_was_paused_warns_that_it_sums_up_a_later_time(lab: Lab) -> None:
    shorter = lab.launch(pair(20), "--machines", 2, "--min-machines", 2, duration_ms=50)
    lab.wait_for(lambda: lab.records("epoch"))
    shorter.send(signal.SIGSTOP)
    lab.run(pair(20), "--window", 100, "--timeout", 2, duration_ms=100)
    shorter.send(signal.SIGCONT)
    assert shorter.wait() == 0
    assert shorter.says("already holds 100 ms"), shorter.last_words()


def test_a_script_gets_its_fork_again_after_a_kill_just_as_it_extended_the_warm_up(lab: Lab) -> None:
    def script() -> float:
        lab.run(pair(20), duration_ms=50)
        return rv.run(rv.Model.from_dict(pair(20)), "fork", 60, start_from=lab.store, **QUIET).start

    script()
    epochs = len(lab.records("epoch"))
    longer = lab.launch(pair(20), "--machines", 2, "--min-machines", 2, duration_ms=100)
    lab.wait_for(lambda: len(lab.records("epoch")) > epochs)
    longer.kill()
    assert script() == 50


def test_removing_retired_runs_does_not_end_the_current_one() -> None:
    rv.run(model := rv.Model.from_dict(pair(20)), "warm", 1, seed=5, **QUIET)
    with rv.Simulation(model, "warm", overwrite=True, **QUIET) as simulation:
        simulation.advance(2)
        rv.remove("warm", retired=retired_in("warm"))
        simulation.advance(2)
    assert rv.run(model, "fork", 6, start_from="warm", **QUIET).start == 4


def test_a_script_removes_the_run_that_it_has_retired_and_then_its_store() -> None:
    cells = (model := rv.Model()).add_population("E", 1)
    for end in 4, 6:
        rv.run(model, "store", end, **QUIET)
    with rv.Simulation(model, "store", overwrite=True, **QUIET) as simulation:
        simulation.run(4)
        cells.set(I_e=4)
        simulation.advance(2)
        ranvier("remove", "store", "--retired", *retired_in("store"))
        assert simulation.results.status()["retired"] == []
        rv.remove("store", retired=rv.remove("store"))
    with pytest.raises(rv.NoRunError):
        simulation.results.spikes()


def test_a_script_that_begins_again_at_the_fork_of_an_extended_warm_up_is_told_the_time(lab: Lab) -> None:
    """The stores are just as if the user had lengthened the warm-up, and now wanted a later fork."""
    launch = ["run", lab.file_of(pair(20)), "--threads=1"]
    fork = ["--out=fork", "--duration=60"]
    script = [["--out=warm", "--duration=50"], [*fork, "--from=warm"], ["--out=warm", "--duration=100"]]
    for line in script:
        ranvier(*launch, *line)
    spikes = ranvier("spikes", "fork")
    refused = execute(RANVIER, *launch, *script[1])
    assert refused.returncode == 1
    assert "to go on with the fork that is there, name warm@50" in refused.stderr
    for line in [[*fork, "--from=warm@50"], *script]:
        ranvier(*launch, *line)
    assert ranvier("spikes", "fork") == spikes
