"""A run whose log ends too early goes on with one history, and says what it leaves out."""

import json
import shutil
from pathlib import Path

import pytest
from known_issues.bucket import URL, Bucket, error, on_s3
from known_issues.lab import QUIET, Lab, call, ranvier
from known_issues.models import pair

import ranvier as rv


def extend(store: str, end_ms: int, *options: str, model: str | None = None) -> str:
    """Gives the warnings."""
    done = call("run", model or store, f"--out={store}", f"--duration={end_ms}", "--threads=1", *options)
    assert done.returncode == 0, done.stderr
    return done.stderr


def begin(end_ms: int, *options: str) -> None:
    rv.Model.from_dict(pair(20)).save("model.json")
    extend("store", end_ms, "--window=50", *options, model="model.json")


def records() -> int:
    return len([*Path("store/log").iterdir()])


def lose_records(kept: int, *folders: str) -> None:
    lost = sorted(Path("store/log").iterdir())[kept:]
    assert lost
    for record in lost:
        for folder in folders:
            Path("store", folder, record.name).unlink()


def script(store: str, current: float = 100) -> int:
    """Gives the number of records before its input."""
    model = rv.Model.from_dict(pair(20))
    with rv.Simulation(model, store, window=50, **QUIET) as simulation:
        simulation.run(100)
        kept = records()
        simulation.advance(20)
        model.populations["A"].set(I_e=current)
        simulation.advance(80)
        simulation.run(50)
    return kept


@pytest.mark.parametrize("keeps_states", [False, True])
def test_a_launch_puts_back_the_commits_whose_copies_are_there_without_their_spikes(
    keeps_states: bool,
) -> None:
    options = ["--keep-state-every=50"] * keeps_states
    begin(100, *options)
    kept = records() - 1
    extend("store", 200, "--window=50", *options, "--change-at=100", "--set=populations.A.params.I_e=100")
    shutil.copytree("store", "whole")
    extend("whole", 300)
    lose_records(kept, "log")
    [part] = Path("store/spikes").glob("*/*-0000001000-*")
    part.unlink()
    assert "lacks some output before 200 ms" in extend("store", 300)
    assert ranvier("spikes", "store") == ranvier("spikes", "whole")
    assert len([*rv.open("store").models()]) == 2
    assert call("verify", "store").stderr == ""


@pytest.mark.parametrize("goes_on", ["launch", "script", "other script"])
def test_so_it_does_with_the_inputs_of_a_script(goes_on: str) -> None:
    kept = script("store")
    spikes = ranvier("spikes", "store")
    lose_records(kept, "log")
    min(Path("store/spikes/epoch-2").iterdir()).unlink()
    if goes_on == "launch":
        extend("store", 250)
    elif goes_on == "script":
        script("store")
    else:
        with pytest.raises(rv.DifferentRunError, match="overwrite"):
            script("store", current=200)
    assert ranvier("spikes", "store") == spikes
    assert call("verify", "store").stderr == ""


def test_a_launch_warns_of_inputs_in_epochs_that_were_given_up() -> None:
    lose_records(script("store"), "log", "log-copies")
    ranvier("verify", "--repair", "store")
    assert "holds inputs of a script" in extend("store", 250)


def test_a_launch_that_is_lost_in_an_epoch_that_was_once_given_up_is_missed() -> None:
    begin(50)
    kept = records()
    for end_ms in 100, 150, 200:
        extend("store", end_ms)
    lose_records(kept, "log", "log-copies")
    ranvier("verify", "--repair", "store")
    extend("store", 100)
    kept = records()
    assert call("verify", "store").stderr == ""
    extend("store", 150)
    lose_records(kept, "log", "log-copies")
    assert json.loads(ranvier("status", "store", "--json"))["lacks_a_launch"]
    assert call("verify", "store").returncode == 1
    ranvier("verify", "--repair", "store")
    extend("store", 150)
    assert call("verify", "store").stderr == ""


def test_a_backup_takes_no_last_inputs_whose_commit_it_lacks() -> None:
    def learn(store: str, has_pause: bool = False) -> None:
        model = rv.Model()
        cells = model.add_population("A", 30, poisson=rv.Poisson(8000, 30))
        model.connect(cells, cells, rv.FixedIndegree(5), weight=10, delay=1, synapse_model="stdp_synapse")
        with rv.Simulation(model, store, **QUIET) as simulation:
            simulation.run(100)
            if has_pause:
                shutil.copytree(
                    store, "backup", ignore=shutil.ignore_patterns("heartbeats", "provenance", "*~*")
                )
                simulation.set("A", I_e=50)
            simulation.run(100)
            simulation.set_weights(90)

    learn("store", has_pause=True)
    for name in "provenance", "inputs":
        shutil.copytree(Path("store", name), Path("backup", name), dirs_exist_ok=True)
    shutil.copytree("backup", "at-once")
    extend("at-once", 300)
    assert "holds inputs of a script" in extend("backup", 200)
    assert rv.open("backup").weights().weight.max() < 90
    shutil.copytree("backup", "given-again")
    extend("backup", 300)
    assert rv.open("backup").digest == rv.open("at-once").digest
    assert (rv.open("backup").weights().weight == rv.open("at-once").weights().weight).all()

    learn("given-again")
    assert set(rv.open("given-again").weights().weight) == {90}


def test_readers_get_to_the_end_while_records_are_put_back(lab: Lab, bucket: Bucket) -> None:
    ranvier(*on_s3(lab, pair(20), 50), "--window=5")
    ranvier("verify", "--repair", URL)
    keys = sorted(key for key in bucket.objects if "/log/" in key)[-8:]
    lost = {key: bucket.objects.pop(key) for key in keys}

    def put_back(method: str, key: str) -> None:
        """Each record is back just when the reader has its copy."""
        record = key.replace("log-copies/", "log/")
        if method == "GET" and record != key and record in lost:
            bucket.objects[record] = lost[record]

    bucket.intercept = put_back
    assert rv.open(URL).committed == 50
    assert keys[0] in bucket.objects


def test_a_repair_of_a_sound_run_does_not_wait_for_room_for_copies(lab: Lab, bucket: Bucket) -> None:
    """Earlier releases wrote no copy of the record of a launch."""
    ranvier(*on_s3(lab, pair(20), 10))
    ranvier("verify", "--repair", URL)
    [copy] = (key for key in bucket.objects if "provenance/" in key and key.endswith(".json.copy"))
    del bucket.objects[copy]
    bucket.intercept = lambda method, _key: error(403, "QuotaExceeded") if method == "PUT" else None
    done = call("verify", "--repair", URL)
    assert (done.returncode, "no copy" in done.stderr) == (0, True), done.stderr
