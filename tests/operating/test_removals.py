"""`remove` and `prune` only retire, so no wrong guess of theirs loses a run."""

import json
import os
from pathlib import Path

import pytest
from known_issues.bucket import URL, Bucket, error, on_s3
from known_issues.faults import calls_fail, on_host, with_clock
from known_issues.lab import FOR_EVER_MS, QUIET, RANVIER, Lab, call, execute, ranvier, retired_in
from known_issues.models import pair

import ranvier as rv


def files_of(store: Path) -> dict[Path, bytes]:
    """All but the run log."""
    return {it: it.read_bytes() for it in store.rglob("*") if it.is_file() and it.parent.name != "run-log"}


@pytest.mark.parametrize("words", [["remove", "store"], ["prune", ".", "--name=*", "--delete"]])
def test_a_removal_changes_no_file_of_the_run_and_says_what_frees_its_room(
    lab: Lab, words: list[str]
) -> None:
    name = lab.run(pair(20), duration_ms=10)["run_id"]
    before, spikes = files_of(lab.store), ranvier("spikes", "store")
    said = call(*words).stderr
    assert files_of(lab.store) == before
    assert "1 run (" in said
    assert (f"store --retired {name}`" if words[0] == "remove" else "--retired --delete`") in said

    status = json.loads(ranvier("status", "store", "--json"))
    assert (status["state"], [(it["run"], it["removed"]) for it in status["retired"]]) == (
        "retired",
        [(name, True)],
    )
    assert name in ranvier("status", "store")
    assert [(it["state"], it["run_id"]) for it in rv.list_runs(".")] == [("retired", name)]
    with pytest.raises(rv.NoRunError, match="ranvier restore"):
        rv.open("store")
    ranvier("restore", "store")
    assert ranvier("spikes", "store") == spikes


@pytest.mark.parametrize("options", [[], ["--overwrite"]])
def test_a_launch_computes_a_removed_run_anew(lab: Lab, options: list[str]) -> None:
    earlier = [lab.run(pair(20), "--seed", seed, "--overwrite", duration_ms=10)["run_id"] for seed in (1, 2)]
    ranvier("remove", "store")
    for seed in 2, 1:
        again = lab.run(
            pair(20), "--seed", seed, *(options if seed == 2 else ["--overwrite"]), duration_ms=10
        )
        assert (again["simulated_ms"], again["run_id"] in earlier) == (10, False)


def test_a_run_that_is_restored_no_longer_counts_as_removed(lab: Lab) -> None:
    name = lab.run(pair(20), duration_ms=10)["run_id"]
    ranvier("remove", "store")
    ranvier("restore", "store")
    lab.run(pair(20), "--seed", 2, "--overwrite", duration_ms=10)
    assert lab.run(pair(20), "--overwrite", duration_ms=10)["run_id"] == name


def test_a_sweep_computes_a_removed_run_anew() -> None:
    def sweep() -> str:
        rv.sweep(rv.Model.from_dict(pair(20)), "scan", 10, seeds=[1], overwrite=True, cores=1, progress=False)
        return str(rv.list_runs("scan")[0]["run_id"])

    first = sweep()
    assert rv.remove("scan/seed=1") == [first]
    assert sweep() != first
    assert retired_in("scan/seed=1") == [first]


def test_removals_side_by_side_all_succeed(lab: Lab) -> None:
    for seed in range(1, 4):
        names = [lab.run(pair(20), "--seed", seed, duration_ms=5)["run_id"]]
        for words in [], ["--retired", *names]:
            removals = [lab.start(RANVIER, "remove", "store", *words) for _ in range(6)]
            assert [(it.wait(), it.last_words()) for it in removals if it.wait()] == []
        assert files_of(lab.store) == {}


def test_a_run_whose_launch_has_found_the_bucket_full_outlasts_a_removal(lab: Lab, bucket: Bucket) -> None:
    """That takes not even an empty heartbeat, so nothing shows the launch."""
    ranvier(*on_s3(lab, pair(20), 5))
    bucket.intercept = lambda method, _key: error(403, "QuotaExceeded") if method == "PUT" else None
    machine = lab.start(RANVIER, *on_s3(lab, pair(20), 10), "--progress=json", "--address=127.0.0.1")
    lab.wait_for(lambda: machine.says("is full"))
    for words in (
        ["remove", URL],
        ["remove", URL, "--force"],
        ["prune", "s3://bucket", "--name=*", "--delete"],
    ):
        refusal = call(*words)
        assert (refusal.returncode, "too full" in refusal.stderr) == (1, True)
    bucket.intercept = lambda _method, _key: None
    assert machine.wait() == 0
    assert json.loads(ranvier("verify", URL, "--json"))["committed_ms"] == 10


def test_so_does_one_whose_launch_has_found_the_disk_full(lab: Lab) -> None:
    lab.run(pair(20), duration_ms=5)
    script = f"""mkdir disk && mount -t tmpfs -o size=1m none disk && cp -r store disk || exit
        cat /dev/zero >disk/ballast
        {RANVIER} run disk/store --out disk/store --duration {FOR_EVER_MS} --threads 1 --address 127.0.0.1 &
        for _ in $(seq 600); do ls disk/store/notices | grep -qv '~' && break; sleep 0.1; done
        {RANVIER} remove disk/store || {RANVIER} remove disk/store --force || echo kept
        kill -9 $!
        {RANVIER} verify disk/store >&2 && echo whole"""
    done = execute(*on_host("here"), "unshare", "--mount", "sh", "-c", script)
    assert done.stdout == "not-removed\nnot-removed\nkept\nwhole\n", done.stderr


def test_so_does_one_whose_host_is_cut_off_from_its_store_and_from_ours(lab: Lab) -> None:
    """It looks just as if its host had died."""
    own_network = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    prefix = [*on_host("elsewhere"), *own_network]
    machine = lab.launch(pair(20), "--timeout", 2, prefix=prefix)
    lab.wait_for(lab.committed)
    with calls_fail(machine, "/rename,utimensat,fcntl"):
        lab.wait_for(lambda: machine.says("Input/output error"))
        committed = lab.committed()
        assert call("remove", lab.store).returncode == 1
        ranvier("remove", lab.store, "--force")
    assert machine.wait() == 1
    assert machine.says("ranvier restore")
    ranvier("restore", lab.store)
    ranvier("verify", lab.store)
    assert lab.committed() >= committed


def test_so_does_an_old_run_that_a_launch_has_just_asked_for(lab: Lab) -> None:
    assert lab.launch(pair(20), duration_ms=5, prefix=with_clock("-100d")).wait() == 0
    expected = lab.run(pair(20), duration_ms=5)
    ranvier("prune", ".", "--older-than=90d", "--delete")
    ranvier("restore", lab.store)
    assert json.loads(ranvier("verify", lab.store, "--json"))["spike_digest"] == expected["spike_digest"]


def test_so_does_the_run_of_a_script_between_two_stages(lab: Lab) -> None:
    with rv.Simulation(rv.Model.from_dict(pair(20)), lab.store, **QUIET) as simulation:
        spikes = simulation.run(50).spikes().times.tolist()
        ranvier("remove", lab.store, "--force")
        with pytest.raises(rv.RanvierError):
            simulation.run(50)
    assert rv.restore(lab.store).spikes().times.tolist() == spikes


def test_whoever_has_extended_a_run_does_not_pass_for_its_maker(lab: Lab) -> None:
    for duration_ms in 5, 10:
        lab.run(pair(20), duration_ms=duration_ms)
    first = min(lab.store.glob("provenance/*.json"))
    for file in first, first.with_suffix(".json.copy"):
        file.unlink()
    assert "made by unknown" in call("prune", ".", "--state=finished", "--delete").stderr


def test_a_repair_takes_down_the_mark_of_one_that_was_killed(lab: Lab) -> None:
    lab.run(pair(20), duration_ms=5)
    next(lab.store.glob("state/*/*.part")).unlink()
    killing = ["strace", "-fqq", "-o", os.devnull, "-P", lab.store / "log", "-e", "inject=linkat:signal=KILL"]
    for prefix in killing, []:
        done = execute(*on_host("elsewhere"), *prefix, RANVIER, "verify", "--repair", lab.store)
        assert bool(done.returncode) == bool(prefix)
    ranvier("remove", lab.store)


def test_the_two_steps_of_a_removal_fail_if_the_first_is_refused(lab: Lab) -> None:
    two_steps = ["sh", "-ec", '"$0" remove store --retired $("$0" remove store)', RANVIER]
    machine = lab.launch(pair(20), "--window", 10)
    lab.wait_for(lab.committed)
    refused = execute(*two_steps)
    assert (refused.returncode, "stop it first" in refused.stderr) == (2, True)
    machine.kill()
    for _ in range(2):
        assert execute(*two_steps).returncode == 0
        assert files_of(lab.store) == {}
