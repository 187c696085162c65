"""The command's options hold for the whole script, and its workers get their own noise and stores."""

import subprocess
import sys
from pathlib import Path

import brian2
import pytest

import ranvier as rv

from .comparing import run_script
from .processes import answer_of, launch, stores_in

TRIAL = """
def trial(drive=2):
    G = NeuronGroup(5, "dv/dt = (drive - v)/(10*ms) + xi/sqrt(10*ms) : 1\\nx : 1", method="euler", name="G")
    G.x = "rand()"
    Network(G).run(2*ms)
    return [G.v[:].sum(), G.x[:].sum()]
"""


def test_the_commands_options_outlast_each_way_to_choose_a_device(tmp_path: Path) -> None:
    text = f"""{TRIAL}
seen = []
for line in [
    "set_device('cpp_standalone', directory=None); os.chdir('tmp')",
    "device.reinit(); device.activate()",
    "device.reinit(); device.activate(build_on_run=False, directory='build', debug=True)",
    "set_device('ranvier', threads=2)",
    "set_device('runtime')",
    "from brian2.devices.device import reset_device; reset_device()",
]:
    exec(line); trial(); seen.append(get_device().build_options["threads"])
print(seen)"""
    assert answer_of(tmp_path, text, "--out", "out") == [1] * 6
    assert stores_in(tmp_path / "out") == [f"segment00{it}" for it in range(6)]


def test_the_options_of_set_device_outlast_another_activation(tmp_path: Path) -> None:
    again = "device.activate(); trial(); device.reinit(); device.activate(build_on_run=False); trial()"
    run_script(f"{TRIAL}\n{again}\nset_device('ranvier', threads=1); trial()", out=tmp_path)
    assert stores_in(tmp_path) == ["segment000", "segment001"]


def test_a_script_for_the_cpp_mode_has_numbers_apart_from_numpys(tmp_path: Path) -> None:
    text = f"""{TRIAL}
set_device("cpp_standalone")
def program(before):
    device.reinit(); device.activate(); np.random.seed(7); exec(before)
    return [*trial(), np.random.rand(), defaultclock.dt/ms]
print(json.dumps([program(it) for it in ["", "", "seed(1)", "defaultclock.dt = 0.5*ms", "seed(1)"]]))"""
    voltages, drawn, numpys, steps = zip(*answer_of(tmp_path, text), strict=True)
    assert (len(set(voltages)), len(set(drawn)), voltages[2], drawn[2]) == (4, 4, voltages[4], drawn[4])
    assert set(numpys) == {brian2.np.random.RandomState(7).rand()}
    assert steps == pytest.approx([0.1, 0.1, 0.1, 0.5, 0.1])


POOL = f"""{TRIAL}
import multiprocessing
{{mode}}
def task(nth):
    {{seeding}}
    return float(trial()[0])
if __name__ == "__main__":
    with multiprocessing.get_context("{{start}}").Pool({{workers}}, maxtasksperchild={{tasks}}) as pool:
        print(pool.map(task, {{order}}, 1))
"""


@pytest.mark.parametrize(
    ("mode", "start", "options"),
    [
        ("set_device('cpp_standalone')", "fork", ()),
        ("set_device('cpp_standalone')", "fork", ("--seed", "1")),
        ("seed(1)", "fork", ()),
        ("set_device('cpp_standalone'); seed(1)", "spawn", ()),
        ("", "forkserver", ("--seed", "1")),
    ],
)
def test_workers_without_a_seed_get_their_own_noise_and_stores(
    tmp_path: Path, mode: str, start: str, options: tuple[str, ...]
) -> None:
    text = POOL.format(mode=mode, seeding="pass", start=start, workers=2, tasks=1, order=[0, 1])
    assert len(set(answer_of(tmp_path, text, "--out", "out", *options))) == 2
    assert len(stores_in(tmp_path / "out")) == 2


@pytest.mark.parametrize(
    ("mode", "seeding"), [("set_device('cpp_standalone')", "seed(nth)"), ("", "np.random.seed(nth)")]
)
def test_a_seeded_task_finds_its_store_in_any_worker(tmp_path: Path, mode: str, seeding: str) -> None:
    def answers(workers: int, order: list[int]) -> dict[int, float]:
        text = POOL.format(mode=mode, seeding=seeding, start="fork", workers=workers, tasks=None, order=order)
        found = answer_of(tmp_path, text, "--out", "out")
        assert len(set(found)) == len(set(order))
        return dict(zip(order, found, strict=True))

    assert answers(3, [0, 0, 0, 1, 2]) == answers(1, [2, 1, 0])
    assert len(stores_in(tmp_path / "out")) == 3


SHARING = f"""{TRIAL}
import concurrent.futures, multiprocessing.pool
{{mode}}
def task(drive, unused=None):
    {{start}}
    return [*trial(drive), np.random.rand()]
if __name__ == "__main__":
    context = multiprocessing.get_context("{{context}}")
    with context.Pool({{workers}}) as pool:
        seen = [*pool.map(task, [2, 2], {{chunk}}), *pool.starmap(task, [(2, 0)])]
        seen.append(pool.apply(task, [2], dict(unused=1)))
    with concurrent.futures.ProcessPoolExecutor({{workers}}, context) as pool:
        seen += pool.map(task, [2, 2])
    before = np.random.get_state()[1].tolist()
    assert multiprocessing.pool.ThreadPool(1).map(abs, [-1]) == [1]
    assert np.random.get_state()[1].tolist() == before
    print(json.dumps(seen))
"""


@pytest.mark.parametrize(
    ("mode", "start"), [("", "pass"), ("set_device('cpp_standalone')", "device.reinit(); device.activate()")]
)
def test_under_a_seed_a_task_has_the_same_numbers_in_any_worker(
    tmp_path: Path, mode: str, start: str
) -> None:
    def answers(seed: str, **keys: object) -> list[list[float]]:
        text = SHARING.format(mode=mode, start=start, **keys)
        return list(answer_of(tmp_path, text, "--out", "out", "--seed", seed))

    # One worker takes all tasks, and then each of a pool's workers has other earlier ones or none.
    first = answers("1", context="fork", workers=1, chunk=2)
    assert len({it for task in first for it in task}) == 3 * 6
    assert answers("1", context="fork" if mode else "spawn", workers=2, chunk=1) == first
    assert len(stores_in(tmp_path / "out")) == 6


def test_under_a_seed_the_chunks_of_an_executor_do_not_matter(tmp_path: Path) -> None:
    text = """
import concurrent.futures, multiprocessing
def draw(a, b):
    return a - b + np.random.rand()
with concurrent.futures.ProcessPoolExecutor(2, multiprocessing.get_context("fork")) as pool:
    seen = list(pool.map(draw, range(1, 5), [1] * 9, chunksize={}))
    print(json.dumps([*seen, pool.submit(draw, 4, b=0).result()]))"""
    single, in_threes = (answer_of(tmp_path, text.format(it), "--seed", "1") for it in (1, 3))
    assert in_threes == single
    assert [int(it) for it in single] == [0, 1, 2, 3, 4]
    assert len({round(it % 1, 9) for it in single}) == 5


def test_tasks_differ_although_their_parents_have_one_seed(tmp_path: Path) -> None:
    text = """
import multiprocessing
context = multiprocessing.get_context("fork")
def draw():
    return np.random.rand()
def subject():
    with context.Pool(1) as pool:
        for _ in range(2):
            seed(42)
            drawn.put(pool.apply(draw))
drawn = context.SimpleQueue()
for _ in range(2):
    (process := context.Process(target=subject)).start()
    process.join()
    assert process.exitcode == 0
print([drawn.get() for _ in range(4)])"""
    assert len(set(answer_of(tmp_path, text, "--seed", "1"))) == 4


def test_workers_with_one_model_and_other_input_may_change_places(tmp_path: Path) -> None:
    text = """
import multiprocessing
def task(drive):
    G = NeuronGroup(1, "dv/dt = 1/ms : 1", method="euler", name="G")
    Network(G, NetworkOperation(lambda t: setattr(G, "v", G.v + drive*(t > 0)), dt=1*ms)).run(2*ms)
    return round(G.v[0])
with multiprocessing.get_context("fork").Pool(1, maxtasksperchild=1) as pool:
    print(pool.map(task, {}, 1))"""
    assert answer_of(tmp_path, text.format([1, 2]), "--out", "out") == [3, 4]
    assert answer_of(tmp_path, text.format([2, 1]), "--out", "out") == [4, 3]


def test_an_edited_script_is_refused_in_its_own_terms_and_can_overwrite(tmp_path: Path) -> None:
    options = "--out", "out", "--seed", "1"
    first = answer_of(tmp_path, f"{TRIAL}\nprint(json.dumps(trial(2)))", *options)
    edited = f"{TRIAL}\nprint(json.dumps(trial(3)))"
    errors = launch(tmp_path, edited, *options).stderr
    assert "segment000 holds a different run" in errors
    assert "--overwrite" in errors
    assert "t_in_timesteps" not in errors
    assert answer_of(tmp_path, edited, *options, "--overwrite")[0] > first[0]


def test_the_store_of_an_earlier_release_is_refused_as_such(tmp_path: Path) -> None:
    model = rv.Model("brian2")
    model.add_population("G", 5)
    rv.run(model, tmp_path / "segment000", 1, threads=1, progress=False)
    with pytest.raises(rv.DifferentRunError, match=r"an earlier release.*unharmed"):
        run_script(f"{TRIAL}\ntrial()", out=tmp_path)
    assert rv.open(tmp_path / "segment000").committed == 1


def test_another_version_of_brian_is_refused_with_the_one_to_install() -> None:
    text = "import brian2; brian2.__version__ = '2.10.1'; import ranvier.brian2"
    errors = subprocess.run([sys.executable, "-c", text], capture_output=True, text=True, check=False).stderr
    assert 'this is Brian 2.10.1; install that version with: pip install "brian2==2.9.*"' in errors
