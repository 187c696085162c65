"""A simulation's processes: the same loop on any layout, under kills, and when its script is run again."""

import json
import os
import shutil
import signal
import subprocess
import sys
import sysconfig
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import ranvier as rv

from . import closed_loop
from .closed_loop import network, play, rounds

ROUNDS = 60
# Each of the three has neurons.
THREE_MACHINES: dict[str, Any] = {
    "launcher": ["sh", "-c", 'for n in 1 2 3; do "$@" & done; wait', "launcher"],
    "machines": 3,
    "placement": "interleaved",
    "threads": 1,
}


@pytest.fixture(scope="module")
def undisturbed() -> list[object]:
    return play(None, ROUNDS)


def stat_of(pid: int) -> list[str] | None:
    """The fields of a process's `stat` from its state on, unless it has ended."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None
    return None if fields[0] == "Z" else fields


def words_of(pid: int) -> list[str]:
    try:
        return Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    except OSError:
        return []


def below(ancestor: int, word: str = "") -> list[int]:
    """The descendants that have this word on their command line, but for any shell."""
    pids = (int(it.name) for it in Path("/proc").iterdir() if it.name.isdecimal())
    parents = {pid: int(fields[1]) for pid in pids if (fields := stat_of(pid))}
    found, level = [], [ancestor]
    while level := [pid for pid, parent in parents.items() if parent in level]:
        found += level
    return sorted(pid for pid in found if not word or (word in (words := words_of(pid)) and words[0] != "sh"))


@pytest.fixture
def ours() -> Callable[[str], list[int]]:
    """Finds the processes that this test has started."""
    earlier = below(os.getpid())
    return lambda word: [pid for pid in below(os.getpid(), word) if pid not in earlier]


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


@pytest.mark.parametrize(
    "layout",
    [
        {"threads": 3, "window": 3},
        {"ranks": 3, "synapses": "stored", "no_shared_memory": True},
        {"ranks": 5, "exchange": "group", "pattern": "hub", "placement": "interleaved"},
        THREE_MACHINES | {"ranks": 2},
    ],
    ids=["threads", "ranks", "hub", "machines"],
)
def test_a_loop_is_the_same_on_any_layout(undisturbed: list[object], layout: dict[str, Any]) -> None:
    assert play("store", ROUNDS, **layout) == undisturbed


def test_steps_and_reads_without_input_give_the_digest_of_one_run_on_the_same_processes(
    ours: Callable[[str], list[int]],
) -> None:
    straight = rv.run(network(), 90, progress=False)
    with rv.Simulation(model := network(), progress=False, ranks=2) as simulation:
        neurons, ranks = [], set()
        for _ in range(3):
            neurons += [simulation.advance(ms).neurons for ms in (0.1, 9.9)]
            simulation.get(model.populations["E"], "I_syn_ex")
            neurons.append(simulation.run(20).spikes(start=simulation.time - 20).neurons)
            ranks |= {*ours("worker")}
        assert simulation.results.digest == straight.digest
        assert np.array_equal(np.concatenate(neurons), straight.spikes().neurons)
        assert len(ranks) == 2
    assert not ours("")


@pytest.mark.parametrize(
    ("layout", "victim"),
    [
        ({"ranks": 2}, "worker"),
        ({"ranks": 2}, "serve"),
        (THREE_MACHINES, "worker"),
        (THREE_MACHINES, "serve"),
    ],
    ids=["rank", "only machine", "rank of three machines", "machines one by one"],
)
def test_a_script_does_not_notice_kills(
    undisturbed: list[object], ours: Callable[[str], list[int]], layout: dict[str, Any], victim: str
) -> None:
    with rv.Simulation(network(), "store", progress=False, **layout) as simulation:
        seen: list[object] = []
        for checksum in rounds(simulation, ROUNDS):
            seen.append(checksum)
            if len(seen) in (20, 31):
                assert simulation.results.committed == simulation.time
            if len(seen) in (8, 31, 44, ROUNDS):
                os.kill(ours(victim)[0], signal.SIGKILL)
        assert [*seen, simulation.results.digest] == undisturbed
    assert rv.open("store").status()["state"] == "finished"


def test_nor_that_all_machines_die_after_one_was_stopped(
    undisturbed: list[object], ours: Callable[[str], list[int]]
) -> None:
    with rv.Simulation(network(), "store", progress=False, **THREE_MACHINES) as simulation:
        seen: list[object] = []
        for checksum in rounds(simulation, ROUNDS):
            seen.append(checksum)
            if len(seen) == 10:
                os.kill(ours("serve")[0], signal.SIGTERM)
                wait_until(lambda: len(ours("serve")) == 2)
            elif len(seen) == 30:
                for machine in ours("serve"):
                    os.kill(machine, signal.SIGKILL)
        assert [*seen, simulation.results.digest] == undisturbed


def test_nor_a_machine_that_hangs_and_comes_back(
    undisturbed: list[object], ours: Callable[[str], list[int]]
) -> None:
    with rv.Simulation(network(), "store", progress=False, timeout=1, **THREE_MACHINES) as simulation:
        seen: list[object] = []
        for checksum in rounds(simulation, ROUNDS):
            seen.append(checksum)
            if len(seen) == 10:
                os.kill(sleeper := ours("serve")[0], signal.SIGSTOP)
            elif len(seen) == 30:
                os.kill(sleeper, signal.SIGCONT)
        assert [*seen, simulation.results.digest] == undisturbed


def test_machines_can_join_by_hand_and_leave_with_the_script(undisturbed: list[object]) -> None:
    command = [f"{sysconfig.get_path('scripts')}/ranvier", "join", "store", "--ranks", "2"]
    with subprocess.Popen(command) as guest:
        try:
            with rv.Simulation(network(), "store", progress=False, machines=2, placement="interleaved") as it:
                assert [*rounds(it, ROUNDS), it.results.digest] == undisturbed
                it.model.set("projections.2.weight", -70)
                status = it.run(10).status()
            assert (status["working_machines"], status["working_ranks"]) == (2, 3)
            assert guest.wait(60) == 0
        finally:
            guest.kill()


@pytest.fixture
def script() -> Iterator[Callable[[dict[str, Any]], subprocess.Popen[str]]]:
    """Starts the loop as a program, which takes a round for each line that it is given."""
    started = []

    def start(layout: dict[str, Any]) -> subprocess.Popen[str]:
        command = [sys.executable, closed_loop.__file__, "store", json.dumps(layout)]
        started.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        return started[-1]

    yield start
    for process in started:
        with process:
            process.kill()


def take_rounds(process: subprocess.Popen[str], count: int) -> list[object]:
    assert process.stdin
    assert process.stdout
    print("\n" * count, end="", file=process.stdin, flush=True)
    return [int(process.stdout.readline()) for _ in range(count)]


@pytest.mark.parametrize("layout", [{"ranks": 2}, THREE_MACHINES], ids=["ranks", "machines"])
def test_a_killed_script_takes_its_processes_along_and_resumes_on_another_layout(
    undisturbed: list[object],
    script: Callable[[dict[str, Any]], subprocess.Popen[str]],
    layout: dict[str, Any],
) -> None:
    process = script(layout)
    assert take_rounds(process, 25) == undisturbed[:25]
    wait_until(lambda: rv.open("store").committed > 0)
    assert take_rounds(process, 10) == undisturbed[25:35]
    processes = below(process.pid)
    process.kill()
    # Its machines may still be committing.
    assert play("store", ROUNDS, ranks=3) == undisturbed
    wait_until(lambda: not any(map(stat_of, processes)))
    assert len(processes) >= 3


def test_a_finished_script_gets_all_its_answers_again_without_any_process(
    undisturbed: list[object], ours: Callable[[str], list[int]]
) -> None:
    asked_anew = []
    for store in None, "store":
        play("store", ROUNDS)
        with rv.Simulation(model := network(), store, progress=False) as simulation:
            seen, currents = [], []
            for checksum in rounds(simulation, ROUNDS - 1):
                seen.append(checksum)
                currents += [simulation.get(model.populations["I"], "I_syn_ex")] if len(seen) % 9 == 0 else []
            assert seen == undisturbed[: ROUNDS - 1]
            assert bool(ours("")) == (store is None)
        asked_anew.append(currents)
    assert np.array_equal(asked_anew[0], asked_anew[1])


@pytest.mark.parametrize("after", [0, 33])
def test_other_inputs_than_the_committed_ones_are_refused_or_begin_a_new_run(
    undisturbed: list[object], after: int
) -> None:
    play("store", ROUNDS, window=20)
    with pytest.raises(rv.DifferentRunError, match="different run"):
        play("store", ROUNDS, gain=2, after=after)
    with pytest.raises(rv.DifferentRunError, match="different run"):
        rv.run(network(), "store", 400, progress=False)
    assert rv.open("store").digest == undisturbed[-1]
    other = play(None, ROUNDS, gain=2, after=after)
    assert other != undisturbed
    assert play("store", ROUNDS - 5, gain=2, after=after, overwrite=True)[:-1] == other[: ROUNDS - 5]
    assert play("store", ROUNDS, gain=2, after=after) == other
    assert len(rv.open("store").status()["retired"]) == 1


def test_a_new_run_that_parts_within_a_loop_needs_no_list_of_the_processes_that_made_the_old() -> None:
    script = f"""
from closed_loop import network, rounds, rv
with rv.Simulation(network(), {str(Path("store").resolve())!r}) as simulation:
    list(rounds(simulation, 40))
    for _ in range(int(input())):
        simulation.model.stimulate("I", rv.Current(5))
        simulation.run(10)
"""
    command, folder = [sys.executable, "-B", "-c", script], Path(closed_loop.__file__).parent
    for stages in "0", "1":
        subprocess.run(command, cwd=folder, input=stages, text=True, check=True)
    assert play("store", ROUNDS, gain=2, after=33, overwrite=True) == play(None, ROUNDS, gain=2, after=33)


def test_a_script_that_mixes_loops_stages_and_other_models_can_be_run_again_from_any_point() -> None:
    def mixed(out: str | None, parts: int, **options: Any) -> list[object]:
        seen: list[object] = []
        with rv.Simulation(model := network(), out, progress=False, **options) as simulation:
            for part in range(parts):
                if part % 2 == 0:
                    seen += rounds(simulation, 9)
                    continue
                model.populations["I"].set(I_e=10.0 * part)
                seen.append(simulation.get(model.populations["I"], "V_m").tolist())
                if part % 4 == 1:
                    model.set("projections.2.weight", -60 - part)
                seen.append(simulation.run(7).digest)
                if part == 3:
                    model.set("projections.1.weight", 25)
            return [*seen, simulation.results.digest]

    whole = mixed(None, 7)
    for parts in range(1, 8):
        assert mixed("store", parts, ranks=1 + parts % 2)[:-1] == mixed(None, parts)[:-1]
    assert mixed("store", 7, overwrite=True) == whole
    assert not rv.open("store").status()["retired"]


def test_repairs_and_forks_from_earlier_times_make_the_inputs_again(undisturbed: list[object]) -> None:
    with rv.Simulation(network(), progress=False) as shorter:
        list(rounds(shorter, 30))
        time_ms, rest = shorter.time, shorter.advance(25)
    play("store", ROUNDS, window=30)
    samples = rv.open("store").voltages().values
    for part in [*Path("store").glob("spikes/*/*.part"), *Path("store").glob("state/*/*.part")]:
        part.unlink()
    rv.open("store").verify(repair=True)
    assert rv.open("store").digest == undisturbed[-1]
    assert np.array_equal(rv.open("store").voltages().values, samples)

    # The store's model has the parameters and the weights as the inputs have left them.
    fork = rv.run(f"store@{time_ms}", None, time_ms + 25, start_from=f"store@{time_ms}", progress=False)
    assert np.array_equal(fork.spikes().neurons, rest.neurons)
    assert np.array_equal(fork.spikes().steps, rest.steps)


def test_the_command_can_take_a_loop_further_with_the_model_that_its_inputs_have_left() -> None:
    with rv.Simulation(network(), progress=False) as simulation:
        list(rounds(simulation, 20))
        simulation.advance(30)
    play("store", 20)
    assert rv.run("store", "store", simulation.time, progress=False).digest == simulation.results.digest


def test_lost_inputs_are_found_and_not_made_up() -> None:
    play("store", 10)
    next(Path("store").glob("inputs/*/*.part")).write_bytes(b"")
    with pytest.raises(rv.RanvierError, match="cannot be computed again"):
        rv.open("store").verify(repair=True)


def test_readers_see_only_commits() -> None:
    with rv.Simulation(network(), "store", progress=False, window=50) as simulation:
        assert len(simulation.advance(70)) > 0
        wait_until(lambda: rv.open("store").committed > 0)
        assert (rv.open("store").committed, rv.open("store").status()["state"]) == (50, "running")
        assert rv.open("store").spikes().times.max() <= 50
    assert (rv.open("store").committed, rv.open("store").status()["state"]) == (70, "finished")


def test_after_ctrl_c_the_loop_goes_on_from_where_it_stood(undisturbed: list[object]) -> None:
    def interrupt(*_: object) -> None:
        raise KeyboardInterrupt

    with rv.Simulation(network(), progress=False, window=1e8) as simulation:
        seen: list[object] = []
        for checksum in rounds(simulation, ROUNDS):
            seen.append(checksum)
            if len(seen) == 12:
                before = signal.signal(signal.SIGALRM, interrupt)
                signal.setitimer(signal.ITIMER_REAL, 0.3)
                with pytest.raises(KeyboardInterrupt):
                    simulation.advance(9e7)
                signal.signal(signal.SIGALRM, before)
        assert [*seen, simulation.results.digest] == undisturbed


def test_ranks_that_wait_sleep(ours: Callable[[str], list[int]]) -> None:
    with rv.Simulation(network(), progress=False, ranks=2, threads=2) as simulation:
        simulation.advance(50)
        assert simulation.results.committed == 50

        def ticks() -> int:
            return sum(int(fields[11]) + int(fields[12]) for pid in ours("") if (fields := stat_of(pid)))

        before = ticks()
        time.sleep(3)
        # One thread that spins would take 300.
        assert ticks() - before < 30


def test_a_script_follows_commits_that_come_just_before_its_launch(undisturbed: list[object]) -> None:
    """The third round reads, and then sets a list, which takes a whole model.

    A killed script's machines may commit that round late. The launcher stands in for them.
    """
    play("store", 2)
    shutil.copytree("store", "later")
    play("later", 6)
    launcher = ["sh", "-c", 'cp -rn later/. store; exec "$@"', "sh"]
    assert play("store", ROUNDS, launcher=launcher, address="127.0.0.1") == undisturbed
