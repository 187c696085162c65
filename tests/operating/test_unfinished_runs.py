"""Readers say when a run has less than was asked for, and `verify` says what it cannot check."""

import json
import shutil
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from known_issues.faults import calls_fail, on_host
from known_issues.lab import FOR_EVER_MS, QUIET, RANVIER, ROOT, Lab, call, execute, python, ranvier
from known_issues.models import Tree, fast, firing, network, pair, stdp

import ranvier as rv

SHORTFALL = "warning: this run has 10 of the 20 ms that were asked for\n"


def recording_all() -> Tree:
    cells = firing("E", 10, record={"V_m": {"neurons": [0]}, "rate": {"mean": "spikes", "bin": 1}})
    return network([cells], [fast("E", "E", 2, **stdp(0.1, 0.2), record={"weights": {"interval": 5}})])


def lose_last_record(store: Path) -> None:
    """Together with its copy."""
    name = max(store.glob("log/*.json")).name
    for folder in "log", "log-copies":
        (store / folder / name).unlink()


@pytest.fixture
def halved(lab: Lab) -> Path:
    """A run of 20 ms that has lost the commit of its second half, beside a whole one."""
    lab.run(recording_all(), "--window", 10, "--keep-state-at", 10, duration_ms=20)
    shutil.copytree(lab.store, "whole")
    lose_last_record(lab.store)
    return lab.store


COMMANDS = [
    "spikes {}",
    "voltages {}",
    "samples {} V_m",
    "signal {} rate",
    "statistics {}",
    "weights {}",
    "weights {} --traces",
    "replay {} V_m --population E",
    "export {} spikes.h5",
    "export {} samples.parquet --variable V_m",
    "export {} rate.parquet --signal rate",
    "report {} page.html",
]


def test_each_command_that_reads_says_that_the_run_is_short(halved: Path) -> None:
    for line in [*COMMANDS, "verify {}", "diff whole {}"]:
        short, whole = (call(*line.format(store).split()) for store in (halved, "whole"))
        assert (short.returncode, whole.returncode) == (0, 0), (line, short.stderr)
        assert short.stderr.count(SHORTFALL.removeprefix("warning: ")) == 1, line
        assert "warning" not in whole.stderr, line
    assert ranvier("voltages", halved) == ranvier("voltages", "whole", "--to=10")
    assert call("spikes", halved, "--to=10").stderr == ""
    assert call("spikes", halved, "--to=10.1").stderr == SHORTFALL
    assert "stopped, on the way to 20 ms" in ranvier("status", halved)


READS: dict[str, Callable[[rv.Run], object]] = {
    "open": lambda run: rv.open(run.store),
    "spikes": rv.Run.spikes,
    "voltages": rv.Run.voltages,
    "signal": lambda run: run.signal("rate"),
    "rates": rv.Run.rates,
    "statistics": rv.Run.statistics,
    "digest": lambda run: run.digest,
    "windows": rv.Run.windows,
    "weights": rv.Run.weights,
    "weight_traces": rv.Run.weight_traces,
    "replay": lambda run: run.replay("E", "V_m"),
    "export": lambda run: run.export("spikes.parquet"),
    "export_weights": lambda run: run.export_weights("weights.parquet"),
    "report": rv.Run.report,
    "verify": rv.Run.verify,
}


@pytest.mark.parametrize("read", READS.values(), ids=READS)
def test_each_read_in_python_says_so_once(
    halved: Path, capsys: pytest.CaptureFixture[str], read: Callable[[rv.Run], object]
) -> None:
    read(rv.Run("whole"))
    rv.Run(halved).spikes(stop=10)
    rv.Run(halved).at(10).weights()
    assert capsys.readouterr().err == ""
    for _ in range(2):
        read(rv.Run(halved))
    assert capsys.readouterr().err == SHORTFALL


def test_a_launch_gives_the_lost_window_again(lab: Lab, halved: Path) -> None:
    lab.run(recording_all(), duration_ms=20)
    for command in "spikes", "voltages", "weights":
        done = call(command, halved)
        assert (done.stdout, done.stderr) == (ranvier(command, "whole"), "")


def test_the_inputs_of_a_lost_commit_are_not_dropped_in_silence(lab: Lab) -> None:
    script = f"""
        import ranvier as rv
        model = rv.Model.load("{lab.file_of(pair(20))}")
        with rv.Simulation(model, "store", window=10, **{QUIET}) as simulation:
            simulation.advance(15)
            simulation.set("A", I_e=900)
            simulation.advance(5)
    """
    assert execute(*python(script)).returncode == 0
    spikes = ranvier("spikes", "store")
    while lab.committed() > 100:
        lose_last_record(lab.store)
    assert (
        "this run has 10 ms, and its launch or script has not finished it" in call("spikes", "store").stderr
    )
    extend = ["run", "other", "--out=other", "--duration=20", "--threads=1"]
    shutil.copytree("store", "other")
    assert "lost its last records" in call(*extend).stderr
    for store in "store", "other":
        ranvier("verify", "--repair", store)
    extended = call(*extend)
    assert extended.returncode == 0
    assert "holds inputs of a script" in extended.stderr
    again = execute(*python(script))
    assert (again.returncode, "inputs" in again.stderr) == (0, False), again.stderr
    assert ranvier("spikes", "store") == spikes != ranvier("spikes", "other")


def test_status_and_followers_name_the_end_of_an_earlier_launch(
    lab: Lab, capsys: pytest.CaptureFixture[str]
) -> None:
    """After shorter launches, the store is just as if the user had ended the longer one for good."""
    longer = lab.launch(pair(20), "--window", 100)
    lab.wait_for(lab.committed)
    longer.kill()
    said = f"an earlier launch asked for {FOR_EVER_MS} ms"
    assert said not in ranvier("status", lab.store)
    for _ in range(2):
        lab.run(pair(20), duration_ms=lab.committed() / 10 + 10)
        status = json.loads(ranvier("status", lab.store, "--json"))
        assert (status["state"], status["earlier_until_ms"]) == ("finished", FOR_EVER_MS)
    assert said in ranvier("status", lab.store)
    followed = call("spikes", lab.store, "--follow")
    assert (followed.stdout, followed.stderr) == (ranvier("spikes", lab.store), f"warning: {said}\n")
    run = rv.open(lab.store)
    assert sum(map(len, run.follow())) == len(run.spikes())
    assert capsys.readouterr().err == f"warning: {said}\n"


def test_no_earlier_launch_is_named_whose_end_the_run_has_passed(lab: Lab, halved: Path) -> None:
    for duration_ms, expected in (15, 20), (20, None), (30, None):
        lab.run(recording_all(), duration_ms=duration_ms)
        assert json.loads(ranvier("status", halved, "--json"))["earlier_until_ms"] == expected


def test_status_does_not_just_call_a_run_stopped_whose_host_is_cut_off_from_everything(lab: Lab) -> None:
    own_network = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    machine = lab.launch(pair(20), "--timeout", 2, prefix=on_host("elsewhere") + own_network)
    lab.wait_for(lab.committed)
    # A slow write shows itself by a lock, which a machine that is cut off cannot take either.
    with calls_fail(machine, "/rename,utimensat,fcntl"):
        lab.wait_for(lambda: machine.says("Input/output error"))
        time.sleep(3)
        assert "stopped, or cut off" in ranvier("status", lab.store)
        status = json.loads(ranvier("status", lab.store, "--json"))
    assert status["state"] == "stopped"
    assert ["elsewhere" in it for it in status["unheard_machines"]] == [True]


@pytest.mark.parametrize("store_format", [2, 3])
def test_verify_says_that_it_cannot_check_a_change_without_a_fingerprint(store_format: int) -> None:
    shutil.copytree(ROOT / f"crates/cli/tests/old_stores/format-{store_format}/parent", "old")
    done = execute(RANVIER, "verify", "old", "--json")
    assert done.returncode == 0, done.stderr
    assert json.loads(done.stdout)["unchecked_changes_ms"] == ([40] if store_format == 2 else [])
    assert ("the change of the model at 40 ms cannot be checked" in done.stderr) == (store_format == 2)
