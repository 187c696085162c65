import json
import os
import shutil
import signal
import subprocess
import sys
import time
import uuid
from pathlib import Path

import numpy as np
import pyarrow.parquet
import pytest

import ranvier as rv

from .support import printed

pytestmark = pytest.mark.skipif(
    "RANVIER_TEST_S3" not in os.environ, reason="`make test-s3` runs these beside a real Ceph"
)


def test_a_run_on_s3_is_followed_read_and_continued(model: rv.Model) -> None:
    model.connect("cue", "V2/E", rv.FromArrays([0, 2], [5, 6]), weight=5000, delay=1)
    here = rv.run(model, "here", 300, threads=1)
    url = f"{os.environ['RANVIER_TEST_S3']}/{uuid.uuid4()}"
    with rv.start(model, url, 200, window=50, ranks=2, threads=1) as job:
        followed = np.concatenate([window.neurons for window in job.follow()])
    np.testing.assert_array_equal(followed, here.spikes(stop=200).neurons)
    np.testing.assert_array_equal(rv.open(url).spikes("V2", 70, 130).steps, here.spikes("V2", 70, 130).steps)
    assert [path.name for path in Path().iterdir()] == ["here"]
    np.testing.assert_array_equal(rv.open(url).model.synapses(), model.synapses())
    assert len(printed("synapses", url)[0]) == len(model.synapses().source)
    child = rv.run(rv.open(url).model, "child", 300, start_from=url, threads=1)
    np.testing.assert_array_equal(child.spikes().neurons, here.spikes(start=200).neurons)
    assert rv.run(rv.open(url).model, url, 300, threads=1).digest == here.digest
    rv.open(url).verify()


def test_ranks_go_on_with_the_copy_of_a_list_whose_file_has_changed(model: rv.Model) -> None:
    def write_list(weights: list[float]) -> None:
        pyarrow.parquet.write_table(
            pyarrow.table({"source": [0, 1, 2], "target": [5, 6, 7], "weight": weights}), "list.parquet"
        )

    write_list([1.0, 5000.0, 9000.0])
    model.connect("V1/E", "V2/E", rv.FromParquet("list.parquet"), delay=1)
    url = f"{os.environ['RANVIER_TEST_S3']}/{uuid.uuid4()}"
    with rv.start(model, url, 1e8, window=50, threads=1) as job:
        next(job.follow())
        write_list([9000.0, 5000.0, 1.0])
        os.kill(int(subprocess.check_output(["pgrep", "--parent", str(job.pid)])), signal.SIGKILL)
        # More commits than the killed rank can have prepared.
        end_ms = rv.open(url).committed + 2000
        next(window for window in job.follow() if window.stop >= end_ms)
        job.stop()
    # A machine that left the run to download would have let `remove` take it meanwhile.
    assert not any("resumed" in epoch.reason for epoch in rv.open(url).epochs())
    write_list([1.0, 5000.0, 9000.0])
    here = rv.run(model, "here", end_ms, threads=1)
    np.testing.assert_array_equal(rv.open(url).spikes(stop=end_ms).neurons, here.spikes().neurons)


@pytest.mark.parametrize("fault", ["the copy is cleaned away", "the file hangs"])
def test_ranks_go_on_with_one_copy_of_a_list_between_unions(
    model: rv.Model, fault: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def lose_a_rank() -> None:
        os.kill(int(subprocess.check_output(["pgrep", "--parent", str(job.pid)])), signal.SIGKILL)
        # More commits than the killed rank can have prepared.
        end_ms = rv.open(url).committed + 2000
        next(window for window in job.follow() if window.stop >= end_ms)

    def copies() -> list[Path]:
        return [it for it in downloads.rglob("*") if it.is_file() and it.read_bytes()[:4] == b"PAR1"]

    pyarrow.parquet.write_table(pyarrow.table({"source": [0, 1, 2], "target": [5, 6, 7]}), "list.parquet")
    model.connect(["V1/E", "V2/E"], ["V1/E", "V2/E"], rv.FromParquet("list.parquet"), weight=1, delay=1)
    url, downloads = f"{os.environ['RANVIER_TEST_S3']}/{uuid.uuid4()}", tmp_path / "downloads"
    downloads.mkdir()
    monkeypatch.setenv("TMPDIR", str(downloads))
    with rv.start(model, url, 1e8, window=50, threads=1, timeout=2) as job:
        next(job.follow())
        Path("list.parquet").unlink()
        if fault == "the file hangs":
            os.mkfifo("list.parquet")
        else:
            lose_a_rank()
            [copy] = copies()
            shutil.rmtree(copy.parent)
            downloads.mkdir(exist_ok=True)
        lose_a_rank()
        assert len(copies()) == 1
        job.stop()
    assert not copies()


def test_ranks_whose_list_is_sound_need_no_folder_for_downloads(model: rv.Model) -> None:
    model.connect("cue", "V2/E", rv.FromArrays([0, 2], [5, 6]), weight=5000, delay=1)
    model.save("model.json")
    url = f"{os.environ['RANVIER_TEST_S3']}/{uuid.uuid4()}"
    # No window ends, so no commit comes between the losses.
    line = ["run", "model.json", "--out", url, "--duration=1e8", "--window=1e6", "--threads=1"]
    environment, killed = {**os.environ, "TMPDIR": "missing"}, set[int]()
    with subprocess.Popen([sys.executable, "-m", "ranvier", *line], env=environment) as launch:
        try:
            while len(killed) < 3:
                assert launch.poll() is None
                ranks = subprocess.run(["pgrep", "--parent", str(launch.pid)], capture_output=True).stdout
                for rank in set(map(int, ranks.split())) - killed:
                    os.kill(rank, signal.SIGKILL)
                    killed.add(rank)
        finally:
            launch.kill()
    rv.run("model.json", f"{url}-short", 1, threads=1)
    subprocess.run([sys.executable, "-m", "ranvier", "plan", f"{url}-short"], env=environment, check=True)


def test_overwriting_on_s3_retires_a_live_run_and_spares_a_neighbour(model: rv.Model) -> None:
    url = f"{os.environ['RANVIER_TEST_S3']}/{uuid.uuid4()}"
    job = rv.start(model, url, 1e8, window=1000, threads=1)
    first = next(job.follow())
    neighbours = [rv.run(model, url + suffix, 20, threads=1) for suffix in ("-2", "/inside")]
    replaced = rv.run(model, url, 20, seed=2, overwrite=True, threads=1)
    assert replaced.digest == rv.run(model, 20, seed=2, threads=1).digest
    with pytest.raises(rv.RanvierError, match="retired"):
        job.wait(progress=False)
    replaced.verify()
    restored = rv.restore(url)
    assert restored.spikes(stop=first.stop).times.tolist() == first.times.tolist()
    for run in restored, *neighbours:
        run.verify()


def with_clock(offset: str, *arguments: object) -> list[str]:
    """The command on a machine whose wall clock is off. Its monotonic clock is sound, as it would be."""
    # The command `faketime` would fail on what an earlier one of the same pid left behind when it was killed.
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketime.so.1")
    settings = [f"LD_PRELOAD={library}", f"FAKETIME={offset}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    return ["env", *settings, sys.executable, "-m", "ranvier", *map(str, arguments)]


def test_machines_whose_clocks_are_hours_off_make_one_run(model: rv.Model) -> None:
    model.save("model.json")
    url = f"{os.environ['RANVIER_TEST_S3']}/with space+{uuid.uuid4()}"
    run = ["run", "model.json", "--out", url, "--duration", 10**7, "--machines", 2, "--min-machines", 2]
    run += ["--threads", 1, "--address", "127.0.0.1"]
    machines = [subprocess.Popen(with_clock(offset, *run), process_group=0) for offset in ("+2h", "-2h")]
    try:
        # A third clock, which is a day off, sees both of them alive.
        status = {"state": "", "committed_ms": 0}
        for _ in range(600):
            assert all(machine.poll() is None for machine in machines)
            asked = subprocess.run(
                with_clock("+1d", "status", url, "--json"), capture_output=True, check=False
            )
            status = json.loads(asked.stdout or "null") or status
            if status["state"] == "running" and status["committed_ms"]:
                break
            time.sleep(0.2)
        assert status["state"] == "running"
    finally:
        for machine in machines:
            if machine.poll() is None:
                os.killpg(machine.pid, signal.SIGKILL)
            machine.wait()
    subprocess.run(with_clock("-2h", "verify", url), check=True)
    there = rv.open(url)
    here = rv.run(model, "here", 100, threads=1)
    stop = min(100, there.committed)
    np.testing.assert_array_equal(there.spikes(stop=stop).neurons, here.spikes(stop=stop).neurons)


def test_a_sweep_on_s3_is_listed_compared_and_pruned(model: rv.Model) -> None:
    url = f"{os.environ['RANVIER_TEST_S3']}/{uuid.uuid4()}"
    table = rv.sweep(model, f"{url}/scan", 50, vary={"populations.V1/E.params.I_e": [0, 80]}, cores=2)
    assert table[0]["spike_digest"] == rv.run(model, f"{url}/alone", 50, note="keep", threads=1).digest
    assert sorted(rv.list_runs(url).column("store")) == [f"{url}/alone", *table.column("store")]
    assert rv.diff(*table.column("store"))["spikes"]["are"] == "different"
    subprocess.run([sys.executable, "-m", "ranvier", "prune", url, "--name=*", "--delete"], check=True)
    assert rv.list_runs(url, state="finished").column("note") == ["keep"]
    assert rv.restore(table[0]["store"]).digest == table[0]["spike_digest"]
    listing = [sys.executable, "-m", "ranvier", "prune", url, "--retired"]
    said = subprocess.run(listing, check=True, capture_output=True, text=True).stderr
    subprocess.run([*listing, *said.split("`")[-2].split()], check=True)
    assert sorted(rv.list_runs(url).column("store")) == [f"{url}/alone", table[0]["store"]]


def test_a_run_that_is_pruned_by_a_wrong_clock_is_restored(model: rv.Model) -> None:
    url = f"{os.environ['RANVIER_TEST_S3']}/{uuid.uuid4()}"
    digest = rv.run(model, f"{url}/new", 20, threads=1).digest
    subprocess.run(with_clock("+100d", "prune", url, "--older-than=90d", "--delete"), check=True)
    assert rv.list_runs(url).column("state") == ["retired"]
    assert rv.restore(f"{url}/new").digest == digest
    rv.open(f"{url}/new").verify()


def test_a_closed_loop_on_s3_is_resumed_and_replayed(model: rv.Model) -> None:
    def loop(out: str, turns: int) -> tuple[list[list[float]], rv.Run]:
        cells, seen = (own := model.copy()).populations["V1/E"][:5], []
        with rv.Simulation(own, out, progress=False, ranks=2, threads=1) as simulation:
            for _ in range(turns):
                spikes = simulation.advance(10)
                seen.append(simulation.get(cells, "V_m").tolist())
                cells.set(I_e=50 * (len(spikes) % 7))
        return seen, simulation.results

    url, (expected, here) = f"{os.environ['RANVIER_TEST_S3']}/{uuid.uuid4()}", loop("here", 12)
    loop(url, 5)
    seen, there = loop(url, 12)
    assert (seen, there.digest) == (expected, here.digest)
    replayed = there.replay(there.populations["V1/E"][:5], interval=10)
    assert replayed.values.reshape(12, 5).tolist() == expected
