"""Runs of numerics 7 and 8 are returned, forked and computed again, but never extended."""

import json
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from stored import make_irreproducible, says, stored_files

import ranvier as rv

from . import numerics_8
from .numerics_7 import scripts as numerics_7
from .numerics_8 import PLASTIC, QUIET, SCRIPTS

STORES_OF_8 = Path(__file__).parents[2] / "crates/cli/tests/old_stores/scripted"
OURS = "those are this release's"


def old(name: str) -> rv.Run:
    shutil.copytree(STORES_OF_8 / name, name)
    return rv.open(name)


def older(name: str) -> rv.Run:
    shutil.copytree(Path(numerics_7.__file__).with_name(name), name)
    return rv.open(name)


def ranvier(*words: str) -> str:
    return subprocess.check_output([sys.executable, "-m", "ranvier", *words], text=True)


def assert_reads_as_its_release_did(name: str) -> None:
    expected = re.findall(rf"\$ (\w+) {name}\n([^$]*)", (STORES_OF_8 / "expected.txt").read_text())
    assert len(expected) >= 2
    for command, output in expected:
        assert ranvier(command, name) == output


@pytest.mark.parametrize("name", SCRIPTS)
def test_a_run_is_read_and_forked_as_by_its_own_release(name: str) -> None:
    old(name).verify()
    assert_reads_as_its_release_did(name)
    with says("starts from .* numerics version 8"):
        outcome = numerics_8.outcome_of_fork(name)
    assert outcome == json.loads((STORES_OF_8 / "forks.json").read_text())[name]


@pytest.mark.parametrize("name", [it for it in SCRIPTS if it != "retired"])
def test_its_script_gets_it_back_with_a_warning(name: str) -> None:
    digest, before = old(name).digest, stored_files(name)
    with says("returned as it is"):
        assert SCRIPTS[name](name).digest == digest
    assert stored_files(name) == before


@pytest.mark.parametrize("name", ["static", "frozen_stdp", "closed_loop"])
def test_with_overwrite_it_is_computed_anew_and_the_script_is_told(name: str) -> None:
    old(name)
    with says("retires the run .* numerics version 8"):
        assert SCRIPTS[name](name, overwrite=True).status()["numerics"] == 10
    rv.restore(name)
    assert_reads_as_its_release_did(name)


def test_a_longer_launch_is_given_a_command_that_works_as_it_is_printed() -> None:
    shutil.copytree(STORES_OF_8 / "nearest_neighbour", store := "my run's store")
    before = stored_files(store)
    with pytest.raises(rv.DifferentRunError) as refusal:
        numerics_8.nearest_neighbour(store, 80)
    assert stored_files(store) == before
    ranvier(*shlex.split(str(refusal.value).split("`")[1])[1:])
    fork, whole = rv.open(f"{store}-continued"), numerics_8.nearest_neighbour("new", 80)
    assert (fork.start, fork.committed, fork.status()["parent_numerics"]) == (40, 80, 8)
    np.testing.assert_array_equal(fork.weights().weight, whole.weights().weight)


def test_no_command_is_printed_whose_fork_would_be_another_experiment() -> None:
    """The model of a launch from Python is in no file that a command could name."""
    old("static")
    model = numerics_8.network()
    model.set("rate_limit", 900)
    with pytest.raises(rv.DifferentRunError, match="it has another rate_limit") as refusal:
        numerics_8.run(model, "static", 80, {})
    assert "`" not in str(refusal.value)
    fork = rv.run(model, "fork", 80, start_from=re.findall(r"from (\S+@40)", str(refusal.value))[0], **QUIET)
    np.testing.assert_array_equal(fork.spikes().times, numerics_8.static("new", 80).spikes(start=40).times)


def test_nor_for_a_run_whose_script_has_set_weights_after_its_last_step() -> None:
    old("scaled_list")
    with pytest.raises(rv.RanvierError, match=r"a script has set .* another experiment") as refusal:
        rv.run("scaled_list", "scaled_list", 80, **QUIET)
    assert "`" not in str(refusal.value)


def test_a_longer_loop_is_told_how_to_fork_it() -> None:
    old("closed_loop")
    before = stored_files("closed_loop")
    with pytest.raises(rv.DifferentRunError, match='start_from="') as refusal:
        numerics_8.closed_loop("closed_loop", 60)
    assert stored_files("closed_loop") == before
    fork = numerics_8.closed_loop("fork", 60, start_from=str(refusal.value).split('"')[1])
    whole = numerics_8.closed_loop("new", 60)
    np.testing.assert_array_equal(fork.weights().weight, whole.weights().weight)


def test_a_sweep_gets_its_finished_runs_back_and_extends_none() -> None:
    def sweep(end: float) -> Any:
        return rv.sweep(numerics_8.network(), "scan", end, seeds=[1], progress=False).column("error")[0]

    sweep(1)
    [store] = (it.parent for it in Path("scan").glob("*/run-log"))
    shutil.rmtree(store)
    shutil.copytree(STORES_OF_8 / "static", store)
    before = stored_files(store)
    with says("returned as it is"):
        assert not sweep(40)
    with says("returned as it is"):
        assert not sweep(20)
    assert "only a release of numerics version 8" in sweep(50)
    assert stored_files(store) == before


@pytest.mark.parametrize("name", SCRIPTS)
def test_its_lost_spikes_are_repaired_and_its_states_stay(name: str) -> None:
    run = old(name)
    states = {path: it for path, it in stored_files(name).items() if "state" in path.parts}
    for part in Path(name).glob(f"spikes/*/{run._identity().partition('@')[0]}*"):
        part.unlink()
    with pytest.raises(rv.DamagedStoreError):
        run.verify()
    run.verify(repair=True)
    assert_reads_as_its_release_did(name)
    assert {path: it for path, it in stored_files(name).items() if "state" in path.parts} == states


@pytest.mark.parametrize("name", PLASTIC)
def test_weights_that_were_not_kept_are_said_to_be_this_release_s(name: str) -> None:
    run, new = old(name), SCRIPTS[name]("new")
    with pytest.warns(UserWarning, match=OURS) as warnings:
        np.testing.assert_array_equal(run.at(15).weights().weight, new.at(15).weights().weight)
    assert [it.filename for it in warnings] == [__file__]
    with pytest.warns(UserWarning, match=OURS):
        np.testing.assert_array_equal(run.replay("cells").values, new.replay("cells").values)


@pytest.mark.parametrize("start", [0, 20, 25])
def test_a_list_that_was_set_is_computed_again_with_the_sums_that_it_had(start: float) -> None:
    run = old("scaled_list")
    with pytest.warns(UserWarning, match=OURS):
        replayed = run.replay(run.model.populations["cells"][:1], start=start, interval=10)
    np.testing.assert_array_equal(replayed.values, run.voltages(start=start).values)


@pytest.mark.parametrize("time", [20, 35, 40])
def test_its_fork_has_the_weights_that_the_list_had(time: float) -> None:
    def weights_of_fork(parent: rv.Run) -> list[float]:
        with rv.Simulation(parent.model, start_from=parent.at(time), **QUIET) as simulation:
            simulation.advance(1)
            return list(simulation.weights().weight)

    assert weights_of_fork(old("scaled_list")) == weights_of_fork(numerics_8.scaled_list("new"))


@pytest.mark.parametrize("time", [35, 40])
def test_also_if_its_release_had_lost_a_lesion(time: float) -> None:
    run = old("lost_lesion")
    with rv.Simulation(run.model, start_from=run.at(time), **QUIET) as simulation:
        assert sorted(simulation.weights().weight) == [it / 2 for it in range(1, 9)]


def test_other_weights_after_its_last_step_are_not_stored_and_its_script_is_told(
    capsys: pytest.CaptureFixture[str],
) -> None:
    old("scaled_list")
    before, warning = stored_files("scaled_list"), "after its last step are not those that the store has"
    numerics_8.scaled_list("scaled_list")
    assert warning not in capsys.readouterr().err
    numerics_8.scaled_list("scaled_list", last_factor=2)
    assert warning in capsys.readouterr().err
    assert stored_files("scaled_list") == before


def test_a_run_of_numerics_7_is_computed_again_and_forked_as_a_new_one() -> None:
    def weights_and_spikes(run: rv.Run) -> list[Any]:
        fork = rv.run(run.model, None, 60, start_from=run.at(40), **QUIET)
        return [
            it.tolist() for it in (run.at(30).weights().weight, fork.weights().weight, fork.spikes().steps)
        ]

    with pytest.warns(UserWarning, match=OURS):
        replayed, forked, spikes = weights_and_spikes(older("sound"))
    # The fork of the old state keeps the traces in its synapses, so they are rounded at other times.
    assert weights_and_spikes(numerics_7.sound("new")) == [replayed, pytest.approx(forked, rel=1e-14), spikes]


@pytest.mark.filterwarnings("error")
def test_weights_that_were_kept_are_its_own() -> None:
    run = old("own_rule")
    assert len(run.weights().weight) == len(run.at(20).weights().weight) == 8


def test_nothing_counts_that_the_digests_do_not_confirm() -> None:
    run = old("thawed")
    shutil.rmtree("thawed/spikes")
    before = stored_files("thawed")
    for call in (
        lambda: run.verify(repair=True),
        lambda: run.at(35).weights(),
        lambda: rv.run(run.model, "fork", 60, start_from=run.at(35), **QUIET),
    ):
        with pytest.raises(rv.RanvierError, match=r"numerics version 8.* does not reproduce it") as refusal:
            call()
        assert "same spikes" not in str(refusal.value)
    assert stored_files("thawed").items() >= before.items()
    with pytest.raises(rv.NoRunError):
        rv.open("fork")
    assert rv.run(run.model, "fork", 60, start_from=run.at(40), **QUIET).status()["parent_numerics"] == 8


def test_a_replay_needs_the_digests_of_all_windows_that_it_touches() -> None:
    """The cells fire their committed spikes through 21 ms, so those alone would confirm it."""
    run = old("thawed")
    with pytest.warns(UserWarning, match=OURS):
        assert len(run.replay("cells", stop=20).values) == 400
    with pytest.raises(rv.RanvierError, match="does not reproduce it"):
        run.replay("cells", stop=21)


def trimmed_run(seed: int) -> str:
    [run] = (it for it in older("trimmed").status()["retired"] if it["seed"] == seed)
    assert not run["whole"]
    return str(run["run"])


def test_a_trimmed_run_is_restored_and_says_whose_weights_it_has() -> None:
    run = rv.restore("trimmed", trimmed_run(2))
    run.verify()
    assert (run.status()["numerics"], run.status()["state_numerics"]) == (7, 10)
    with pytest.warns(UserWarning, match=OURS):
        assert run.weights().weight.tolist() == [90, 90]


def test_a_trimmed_run_that_cannot_be_reproduced_is_left_for_its_own_release() -> None:
    run = trimmed_run(1)
    make_irreproducible("trimmed")
    before = stored_files("trimmed")
    with pytest.raises(rv.RanvierError, match=rf"numerics version 7.*`ranvier restore \S+trimmed {run}`"):
        rv.restore("trimmed", run)
    assert stored_files("trimmed") == before


def test_the_forks_of_a_run_with_a_long_list_keep_its_sums() -> None:
    def assert_weight(run: rv.Run, weight: float) -> None:
        assert run.model.synapses().weight.min() == weight
        rise = weight * np.exp(-np.arange(run.committed - 1) / 10).sum()
        assert run.voltages().values[-1] + 70 == pytest.approx(rise, rel=1e-7, abs=0)

    def fork(run: rv.Run, at: float) -> rv.Run:
        return rv.run(run.model, None, 35, start_from=run.at(at), **QUIET)

    run = older("light_weight")
    for it in run, fork(run, 10), fork(fork(run, 7), 12):
        assert_weight(it, round(1.2345678e-6 * 2**35) / 2**35)
    assert_weight(numerics_7.light_weight("new", 30), round(1.2345678e-6 * 2**42) / 2**42)


def test_an_old_fork_is_returned_beside_its_own_parent() -> None:
    digest = older("fork_of_sound").digest
    older("sound")
    with says("returned as it is"):
        assert numerics_7.fork_of_sound("fork_of_sound").digest == digest


def test_an_old_fork_is_not_taken_for_one_of_a_warm_up_with_later_numerics() -> None:
    spikes = older("fork_at_30").spikes().steps.tolist()
    with pytest.raises(rv.DifferentRunError, match="has other numerics"):
        numerics_7.fork_at_30("fork_at_30")
    anew, new = (numerics_7.fork_at_30(it, overwrite=True).spikes() for it in ("fork_at_30", "new"))
    assert anew.steps.tolist() == new.steps.tolist() != spikes


def test_nor_is_a_new_fork_of_an_old_warm_up() -> None:
    old("static")
    numerics_8.static("fork", 60, start_from="static@40")
    numerics_8.static("static", overwrite=True)
    with pytest.raises(rv.DifferentRunError, match="has other numerics"):
        numerics_8.static("fork", 60, start_from="static@40")


def test_the_release_that_made_a_run_shares_its_note() -> None:
    older("sound")
    ranvier("note", "sound", "figure 2")
    [file] = Path("sound/provenance").glob("*-note")
    assert file.read_text() == "figure 2\n\n"
    ranvier("note", "sound", "")
    assert (rv.open("sound").note, file.exists()) == (None, False)
    file.write_text("figure 3\n\n")
    assert rv.open("sound").note == "figure 3"
