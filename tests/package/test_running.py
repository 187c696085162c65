import json
import os
import re
import select
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import ranvier as rv

FOR_EVER = 1e8


def processes_with(text: str) -> list[Path]:
    """Those whose environment holds the text."""
    found = []
    for path in Path("/proc").glob("[0-9]*/environ"):
        try:
            found += [path] * (text.encode() in path.read_bytes())
        except OSError:
            continue
    return found


def test_trials_differ_and_are_recorded(tmp_path: Path) -> None:
    model = rv.Model()
    model.add_poisson_source("P", 100, 50)
    runs = [rv.run(model, tmp_path / str(trial), 50, trial=trial, progress=False) for trial in (0, 1)]
    assert [run.trial for run in runs] == [0, 1]
    assert runs[0].digest != runs[1].digest
    with pytest.raises(rv.DifferentRunError, match="its trial is 1, not 0"):
        rv.run(model, runs[1].store, 60, progress=False)


def test_the_command_and_its_ranks_import_nothing_heavy(model: rv.Model) -> None:
    model.save("model.json")
    command = [
        sys.executable,
        "-m",
        "ranvier",
        "run",
        "model.json",
        "--out=store",
        "--duration=1",
        "--ranks=3",
    ]
    told = subprocess.check_output(
        command, env={**os.environ, "PYTHONPROFILEIMPORTTIME": "1"}, stderr=subprocess.STDOUT, text=True
    )
    imported = Counter(re.findall(r"\| +(\S+)$", told, re.MULTILINE))
    assert imported["_native"] >= 3
    assert (imported["site"], imported["numpy"]) == (1, 0)


def test_every_option_is_one_of_the_commands() -> None:
    usage = subprocess.check_output([sys.executable, "-m", "ranvier", "run", "--help"], text=True)
    flags = {flag.replace("-", "_") for flag in re.findall(r"--([a-z-]+)", usage)}
    assert rv.Options.__annotations__.keys() - flags == {"launcher", "start_from"}


def test_a_run_extends_on_other_ranks_and_keeps_its_history(model: rv.Model, finished: rv.Run) -> None:
    Path("signal.py").write_text("raise SystemExit('a file of the user posed as a module')")
    early = rv.run(model, "store", 70, ranks=3, threads=1, no_replan=True)
    assert (early.committed, early.finished) == (70, True)
    digest, whole = early.digest, rv.open("store")
    rv.run(early.model, "store", 200, ranks=2, threads=1, no_replan=True)
    assert (early.digest, whole.digest) == (digest, finished.digest)
    assert [(it.start, it.stop, it.ranks) for it in whole.epochs() if it.ranks] == [(0, 70, 3), (70, 200, 2)]
    assert len(whole.timing().wait) == 2


def test_a_run_starts_from_anothers_state(model: rv.Model, finished: rv.Run) -> None:
    model.set("populations.V2/E.currents", [rv.Current(200, start=210)])
    child = rv.run(model, "child", 300, start_from=finished, threads=1)
    whole = rv.run(model, "whole", 300, threads=1)
    assert (child.start, child.spikes().start) == (200, 200)
    assert child.parent == finished.store
    np.testing.assert_array_equal(child.spikes().neurons, whole.spikes(start=200).neurons)
    assert child.spikes("V2/E").rate > 1.5 * finished.spikes("V2/E").rate


def test_a_fork_is_resumed_only_from_its_parent(model: rv.Model, finished: rv.Run) -> None:
    rv.run(model, "child", 210, start_from=finished, threads=1)
    for other in rv.run(model, "other", 10, threads=1), "absent":
        with pytest.raises(rv.DifferentRunError):
            rv.run(model, "child", 210, start_from=other, threads=1)
    with pytest.raises(rv.DifferentRunError) as refusal:
        rv.run(model, "child", 210, threads=1, progress=False)
    assert f"it began from {finished.store} at 200 ms" in str(refusal.value)


def test_a_launcher_moves_the_same_model_to_several_machines(model: rv.Model, finished: rv.Run) -> None:
    # Like pdsh, it labels each line. Like srun with no shared /tmp, it needs the model beside the store.
    twice = """
        case "$6" in *"$PWD"/store/.ranvier-inputs-*) ;; *) exit 9;; esac
        for machine in a b; do "$@" 2>&1 | sed "s/^/$machine: /" & done
        wait
    """
    launcher = ["sh", "-c", twice, "launcher"]
    run = rv.run(
        model, "store", 200, machines=2, min_machines=2, threads=1, address="127.0.0.1", launcher=launcher
    )
    assert run.summary["spike_digest"] == finished.digest
    assert len(run.epochs()[-1].hosts) == 2


def test_machines_that_stand_by_are_named_and_have_no_times() -> None:
    # With so little work between rounds, one machine is fastest.
    neurons = {"name": "A", "size": 100, "model": "iaf_psc_exp", "poisson": [{"rate": 9000, "weight": 25}]}
    loop = {"source": "A", "target": "A", "rule": {"fixed_indegree": 10}, "weight": 1, "delay": 0.1}
    model = Path("tight.json")
    model.write_text(json.dumps({"populations": [neurons], "projections": [loop]}))
    thrice = ["sh", "-c", 'for machine in a b c; do "$@" & done; wait', "launcher"]
    run = rv.run(
        model, "store", 50, machines=3, min_machines=3, threads=1, address="127.0.0.1", launcher=thrice
    )
    assert [run.summary[it] for it in ("machines_used", "working_machines", "working_ranks")] == [3, 1, 1]
    epoch, spent = run.epochs()[-1], run.timing()
    assert (epoch.ranks, epoch.working_ranks, epoch.working_machines, len(epoch.standing_by)) == (3, 1, 1, 2)
    assert len(spent.ranks) == len(spent.update) == len(spent.build) == 1
    assert spent.update[0] > 0


def test_a_trace_shows_every_rank(model: rv.Model, finished: rv.Run) -> None:
    run = rv.run(model, "store", 200, ranks=2, threads=1, placement="interleaved", trace=Path("timeline"))
    assert run.digest == finished.digest
    [path] = Path("timeline").iterdir()
    events = json.loads(path.read_text().removesuffix(",\n") + "]")
    assert {event["tid"] for event in events if event["name"] == "advance"} == {1, 2}


def test_a_live_run_is_followed_window_by_window(model: rv.Model, finished: rv.Run) -> None:
    rv.run(model, "store", 40, threads=1)
    with rv.start(model, "store", 200, window=40, threads=1) as job:
        windows = list(job.follow("V1", start=30))
    assert [(it.start, it.stop) for it in windows] == [(30, 40), (40, 80), (80, 120), (120, 160), (160, 200)]
    np.testing.assert_array_equal(
        np.concatenate([it.times for it in windows]), finished.spikes("V1", 30).times
    )
    assert [it.stop for it in finished.follow()] == [50, 100, 150, 200]


def test_a_stopped_job_says_so_and_resumes(model: rv.Model) -> None:
    with rv.start(model, "store", FOR_EVER, threads=1) as job:
        run = rv.open("store", wait=True)
        next(run.follow())
        job.stop()
    with pytest.raises(rv.StoppedError, match=f"with {run.committed:g} ms"):
        job.wait()
    assert not run.finished
    assert rv.run(model, "store", run.committed + 10, threads=1).summary["simulated_ms"] == 10


@pytest.mark.parametrize("whole_group", [False, True])
def test_ctrl_c_leaves_no_process_and_a_store_that_resumes(model: rv.Model, whole_group: bool) -> None:
    model.save("model.json")
    mark = str(Path("mark").absolute())
    script = f"import ranvier; ranvier.run('model.json', 'store', {FOR_EVER}, ranks=2, threads=1)"
    with subprocess.Popen(
        [sys.executable, "-c", script],
        env={**os.environ, "MARK": mark},
        stderr=subprocess.PIPE,
        process_group=0,
    ) as python:
        run = rv.open("store", wait=True)
        next(run.follow())
        assert len(processes_with(mark)) >= 4
        (os.killpg if whole_group else os.kill)(python.pid, signal.SIGINT)
        assert python.communicate()[1].endswith(b"KeyboardInterrupt\n")
    assert processes_with(mark) == []
    assert rv.run(model, "store", run.committed + 10, threads=1).finished


@pytest.mark.parametrize("launcher", [[], ["sh", "-c", '"$@"; exit', "launcher"]])
def test_ctrl_c_ends_a_started_job_only_while_it_is_waited_for(model: rv.Model, launcher: list[str]) -> None:
    model.save("model.json")
    mark = str(Path("mark").absolute())
    script = f"""if True:
        import contextlib, os, signal, threading, ranvier
        signal.signal(signal.SIGINT, signal.default_int_handler)
        job = ranvier.start("model.json", "store", {FOR_EVER}, threads=1, launcher={launcher})
        next(job.follow())
        with contextlib.suppress(KeyboardInterrupt):
            os.killpg(0, signal.SIGINT)
            threading.Event().wait()
        # A run that had been interrupted could not commit this much more.
        later = ranvier.open("store").committed + 5000
        next(job.follow(start=later))
        print("it went on", flush=True)
        threading.Timer(0.5, os.killpg, [0, signal.SIGINT]).start()
        job.wait()
    """
    done = subprocess.run(
        [sys.executable, "-c", script],
        env={**os.environ, "MARK": mark},
        capture_output=True,
        process_group=0,
        timeout=300,
    )
    assert done.stdout == b"it went on\n"
    assert done.stderr.endswith(b"KeyboardInterrupt\n")
    assert processes_with(mark) == []


def test_a_killed_script_leaves_no_model_files_in_the_store(model: rv.Model) -> None:
    model.save("model.json")
    mark = str(Path("mark").absolute())
    script = """if True:
        import glob, os, signal, ranvier
        model = ranvier.Model.load("model.json")
        simulation = ranvier.Simulation(model, "store", threads=1, launcher=["env"])
        simulation.run(10)
        assert glob.glob("store/.ranvier-inputs-*/*")
        os.kill(os.getpid(), signal.SIGKILL)
    """
    done = subprocess.run([sys.executable, "-c", script], env={**os.environ, "MARK": mark}, timeout=300)
    assert done.returncode == -signal.SIGKILL
    deadline = time.monotonic() + 300
    while list(Path("store").glob(".ranvier-*")) or processes_with(mark):
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_a_run_stops_when_its_script_is_killed(model: rv.Model) -> None:
    model.save("model.json")
    script = (
        f"import ranvier; print(ranvier.start('model.json', 'store', {FOR_EVER}, threads=1).pid); input()"
    )
    with subprocess.Popen(
        [sys.executable, "-uc", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as python:
        assert python.stdout
        command = os.pidfd_open(int(python.stdout.readline()))
        run = rv.open("store", wait=True)
        next(run.follow())
        python.kill()
    if not select.select([command], [], [], 300)[0]:
        signal.pidfd_send_signal(command, signal.SIGKILL)
        pytest.fail("the run outlived its script")
    assert run.status()["state"] == "stopped"


def test_a_block_raises_the_failure_of_a_job_that_is_already_over(model: rv.Model, finished: rv.Run) -> None:
    job = rv.start(model, finished.store, 300, seed=2)
    while job.running:
        time.sleep(0.01)
    with pytest.raises(rv.DifferentRunError), job:
        pass


# No read of a part ever returns. Half a second into the first, the process gets SIGINT.
# Parts are read side by side, and a second signal could interrupt the report of the first.
HANGING_READ = r"""
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t read(int file, void *bytes, size_t count) {
    static _Atomic int hanging;
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".part")) {
        usleep(500000);
        if (hanging++ == 0) kill(getpid(), SIGINT);
        for (;;) pause();
    }
    return syscall(SYS_read, file, bytes, count);
}
"""


def test_a_signal_ends_a_read_that_hangs(finished: rv.Run) -> None:
    Path("hang.c").write_text(HANGING_READ)
    subprocess.run(["cc", "-shared", "-fPIC", "-U_FORTIFY_SOURCE", "hang.c", "-o", "hang.so"], check=True)
    script = """if True:
        import signal, sys, ranvier
        signal.signal(signal.SIGINT, signal.default_int_handler)
        ranvier.open(sys.argv[1]).spikes()
    """
    env = os.environ | {"LD_PRELOAD": str(Path("hang.so").resolve())}
    command = [sys.executable, "-c", script, str(finished.store)]
    done = subprocess.run(command, env=env, capture_output=True, timeout=300)
    assert b"in spikes" in done.stderr
    assert done.stderr.endswith(b"KeyboardInterrupt\n")


def test_failures_have_their_own_errors(model: rv.Model, finished: rv.Run) -> None:
    with pytest.raises(rv.DifferentRunError, match="seed is 1, not 2"):
        next(rv.start(model, finished.store, 300, seed=2).follow())
    with pytest.raises(rv.RunawayError, match=r"test_running.py:\d+: \S+ fired at"):
        rv.run(model.copy().set("rate_limit", 1), "runaway", 300, threads=1)
    with pytest.raises(rv.UsageError, match="min_machines 2 exceeds machines 1"):
        rv.run(model, "store", 100, min_machines=2)
    with pytest.raises(rv.UsageError, match="'-5' for 'duration'"):
        rv.run(model, "store", -5)
    with pytest.raises(rv.UsageError, match='mean "ranks"'):
        rv.run(model, "store", 100, rank=2)  # type: ignore[call-arg]
    assert not Path("store").exists()
    with pytest.raises(rv.StoreError, match="runaway"):
        rv.run(model, ".", 100)
    with pytest.raises(rv.UsageError, match='cannot start "no-srun"'):
        rv.run(model, "store", 100, launcher=["no-srun"])
    with pytest.raises(rv.RunError, match="no allocation"):
        rv.run(model, "store", 100, launcher=["sh", "-c", "echo no allocation >&2; exit 2"])


@pytest.mark.parametrize(
    ("option", "advice"),
    [
        ("overwrite_files", "give overwrite=True"),
        ("local_num_threads", "give threads="),
        ("rng_seed", "give seed="),
        ("resolution", "Model.dt="),
        ("colour", "choose from ranks, threads"),
    ],
)
def test_an_unknown_option_gets_no_wild_guess(model: rv.Model, option: str, advice: str) -> None:
    options: dict[str, Any] = {option: 1}
    with pytest.raises(rv.UsageError, match=advice):
        rv.run(model, "store", 100, **options)


def test_a_plan_knows_the_size_of_a_model_that_is_never_built(model: rv.Model) -> None:
    huge = model.scaled(100).set("projections.V1/E->*.rule", rv.FixedIndegree(100_000))
    plan = rv.plan(huge, ranks=4, machines=2, synapses="drawn")
    assert (plan["ranks"], plan["synapse_mode"]) == (8, "drawn")
    assert plan["synapses"] == round(huge.connectivity().synapses.sum()) > 3e9


def test_a_plan_uses_fewer_machines_on_a_slower_network(model: rv.Model) -> None:
    quick, slow = (rv.plan(model.scaled(1000), machines=8, threads=1, round_trip=ms) for ms in (0.001, 1000))
    assert quick["working_machines"] > slow["working_machines"]


def test_a_plan_needs_more_memory_for_a_longer_window(model: rv.Model) -> None:
    short, long = (rv.plan(model, window=window) for window in (10, 1000))
    assert (short["window_ms"], long["window_ms"]) == (10, 1000)
    assert short["memory_per_rank_mib"] < long["memory_per_rank_mib"]


def test_a_temporary_job_has_ended_before_its_store_is_removed() -> None:
    script = """
import atexit
atexit.register(lambda: print(job.running))
import ranvier as rv
model = rv.Model()
model.add_poisson_source("noise", 1000, 1)
job = rv.start(model, 4e8, threads=1)
next(job.follow())
"""
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "False\n"


def test_the_warnings_of_a_launch_are_shown(capsys: pytest.CaptureFixture[str]) -> None:
    model = rv.Model()
    model.add_population("E", 1)
    rv.run(model, 1, trial=2, progress=False)
    assert "all its trials are the same" in capsys.readouterr().err
