"""Launches from a state that was not kept: under kills, on a full disk and with little memory."""

import json
import shutil
import signal
from pathlib import Path

import pytest
from known_issues.lab import RANVIER, Lab, execute, ranvier
from known_issues.models import learning, pair
from known_issues.peaks import resident_mib

import ranvier as rv

STRONGER = "--set=populations.0.params.C_m=200"
# A new run's header is written once its state is whole.
KILLED_AT_THE_END = ["strace", "-fo", "/dev/null", "-P", "headers", "-e", "inject=mkdirat:signal=KILL"]


def contents(store: object) -> list[str]:
    ranvier("verify", store)
    run = json.loads(ranvier("status", store, "--json"))
    owners = {it.name.partition("-")[0] for it in Path(str(store)).glob("[sp]*/**/*-*") if it.is_file()}
    assert len(owners) == 1 + len(run["retired"]), "garbage is left"
    return [ranvier(it, store) for it in ("spikes", "weights")]


def test_a_fork_goes_on_from_where_a_killed_one_has_come(lab: Lab) -> None:
    lab.run(learning(50, 10), "--window=10", duration_ms=60)
    fork = ["run", "store", "--from=store@45", "--duration=70", "--window=10", "--threads=1"]
    assert "again from 0 ms" in execute(*KILLED_AT_THE_END, RANVIER, *fork, "--out=fork").stderr
    assert len(list(Path("fork").glob("state/*/*"))) == 2
    assert "again from 40 ms" in execute(RANVIER, *fork, "--out=fork").stderr
    ranvier(*fork, "--out=undisturbed")
    assert contents("fork") == contents("undisturbed")


def test_it_begins_again_if_that_state_is_damaged(lab: Lab) -> None:
    lab.run(learning(50, 10), "--window=10", duration_ms=60)
    fork = ["run", "store", "--from=store@45", "--duration=60", "--window=10", "--threads=1", "--out=fork"]
    execute(*KILLED_AT_THE_END, RANVIER, *fork)
    next(Path("fork").glob("state/*/*400-*")).unlink()
    ranvier(*fork)
    assert contents("fork")[1] == contents("store")[1]


def test_so_does_an_edited_stage(lab: Lab) -> None:
    lab.run(model := learning(50, 10), "--window=10", "--keep-state-at=20", "--ranks=2", duration_ms=60)
    edit = [STRONGER, "--change-at=45", "--overwrite", "--window=10"]
    assert lab.launch(model, *edit, duration_ms=70, prefix=KILLED_AT_THE_END).wait()
    resumed = lab.launch(model, *edit, duration_ms=70)
    assert (resumed.wait(), resumed.says("again from 40 ms")) == (0, True)
    lab.store = Path("undisturbed")
    lab.run(model, duration_ms=45)
    lab.run(model, *edit, duration_ms=70)
    assert contents("store") == contents("undisturbed")


@pytest.mark.parametrize("going_on", [["--from=store@4.5"], ["--change-at=4", "--overwrite", STRONGER]])
def test_a_network_that_needs_several_machines_stays_within_the_memory(lab: Lab, going_on: list[str]) -> None:
    lab.run(model := learning(20_000, 1000), "--window=2", duration_ms=6)
    stores = ["store", "copy"] if "--overwrite" in going_on else ["fork", "other"]
    if "copy" in stores:
        shutil.copytree("store", "copy")
    lab.store = Path(stores[0])
    first = lab.launch(model, *going_on, "--memory=150MiB", "--machines=4", "--min-machines=4", duration_ms=8)
    lab.wait_for(lambda: any(it["until"] == 80 for it in lab.records("epoch")) or not first.is_alive())
    assert first.is_alive(), first.last_words()
    assert resident_mib(first.pid) <= 150 - 28  # The program's own pages usually take 28 MiB.
    first.send(signal.SIGTERM)
    first.wait()
    outcomes = []
    for lab.store in map(Path, stores):
        digest = lab.run(model, *going_on, duration_ms=8)["spike_digest"]
        weights = rv.open(lab.store).weights(target=rv.open(lab.store).populations["E"][::997]).weight
        outcomes.append((digest, weights.tolist()))
    assert outcomes[0] == outcomes[1]
    ranvier("verify", stores[0])


@pytest.mark.parametrize("going_on", [["--from=store@3"], ["--change-at=3", "--overwrite", STRONGER]])
def test_a_network_that_cannot_be_computed_in_lots_is_paged(lab: Lab, going_on: list[str]) -> None:
    """Lots take the recorded spikes of their sources, and give no window that is cut short."""
    (model := learning(5000, 500))["populations"][0]["record"] = {"spikes": "--overwrite" in going_on}
    lab.run(model, "--window=2", duration_ms=6)
    stores = ["store", "copy"] if "--overwrite" in going_on else ["fork", "other"]
    shutil.copytree("store", "copy")
    lab.store = Path(stores[0])
    options = [*going_on, "--memory=30MiB", "--machines=2", "--min-machines=2"]
    first = lab.launch(model, *options, duration_ms=8, prefix=["env", f"TMPDIR={lab.folder}"])
    lab.wait_for(lambda: any(it["until"] == 80 for it in lab.records("epoch")) or not first.is_alive())
    assert first.is_alive(), first.last_words()
    assert first.says("pages the network")
    first.send(signal.SIGTERM)
    first.wait()
    outcomes = []
    for lab.store in map(Path, stores):
        digest = lab.run(model, *going_on, duration_ms=8)["spike_digest"]
        outcomes.append((digest, ranvier("weights", lab.store, "--digest")))
    assert outcomes[0] == outcomes[1]
    ranvier("verify", stores[0])


def test_it_is_refused_if_tmpdir_cannot_take_it(lab: Lab) -> None:
    (model := learning(5000, 500))["populations"][0]["record"] = {"spikes": False}
    lab.run(model, duration_ms=2)
    lab.store = Path("fork")
    words = lab.words(
        model, "--from=store@1", "--memory=30MiB", "--machines=2", "--min-machines=2", duration_ms=2
    )
    done = execute("env", "TMPDIR=/dev/shm", RANVIER, *words)
    assert (done.returncode, "lies in memory too" in done.stderr) == (1, True)


def test_a_fork_says_that_it_waits_for_a_full_disk(lab: Lab) -> None:
    Path("disk").mkdir()
    filling = 'mount -t tmpfs -o size=64k none disk && { cat /dev/zero >disk/fill 2>&-; exec "$@"; }'
    mounted = ["unshare", "--map-root-user", "--mount", "sh", "-c", filling, "sh"]
    if execute(*mounted, "true").returncode:
        pytest.skip("this takes user namespaces")
    lab.run(pair(20), duration_ms=100)
    lab.store = Path("disk/fork")
    fork = lab.launch(pair(20), "--from=store@50", prefix=mounted)
    lab.wait_for(lambda: fork.says("the store is full"))


def test_the_memory_of_a_run_is_enough_for_its_fork(lab: Lab) -> None:
    (model := learning(20_000, 200))["populations"][0]["record"] = {"spikes": False}
    options = (f"--memory={mib}MiB" for mib in range(60, 300, 5))
    memory = next(
        it for it in options if not execute(RANVIER, *lab.words(model, it, duration_ms=2)).returncode
    )
    lab.store = Path("fork")
    assert lab.run(model, memory, "--from=store@1", duration_ms=2)["finished"]


def test_two_machines_finish_a_fork_that_fits_neither(lab: Lab) -> None:
    lab.run(model := learning(20_000, 1000), duration_ms=2)
    lab.store = Path("fork")
    options = ["--from=store@1", "--memory=250MiB", "--machines=2", "--min-machines=2", "--timeout=60"]
    machines = [lab.launch(model, *options, duration_ms=2) for _ in range(2)]
    assert [it.wait() for it in machines] == [0, 0], machines[0].last_words()
    assert ranvier("spikes", "fork") == ranvier("spikes", "store", "--from=1")


def test_each_lot_computes_the_neurons_whose_variables_it_reads(lab: Lab) -> None:
    model = learning(20_000, 1000)
    model["populations"][0]["record"] = {"V_m": {"neurons": {"step": 999}}}
    model["populations"].append({"name": "R", "size": 50, "model": "tanh_rate_ipn"})
    rates = {"rule": {"fixed_indegree": 2}, "synapse_model": "rate_connection", "weight": 9, "delay": 0.7}
    model["projections"] += [{"source": "R", "target": target, **rates} for target in "ER"]
    lab.run(model, duration_ms=2)
    lab.store = Path("fork")
    options = ["--from=store@1", "--memory=250MiB", "--machines=2", "--min-machines=2", "--timeout=60"]
    machines = [lab.launch(model, *options, duration_ms=2) for _ in range(2)]
    assert [it.wait() for it in machines] == [0, 0], machines[0].last_words()
    assert ranvier("samples", "fork", "V_m") == ranvier("samples", "store", "V_m", "--from=1")
