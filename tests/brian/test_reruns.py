"""The model is a function of the script and its seed, and so is the noise."""

import functools
import gc
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import brian2
import pytest

import ranvier as rv

from .comparing import assert_as_in_brian, outcome_of, run_script
from .processes import answer_of, stores_in


def test_neither_hash_seeds_nor_garbage_reach_a_model() -> None:
    """With BRIAN_RELAUNCHED=10 it tries so many seeds of the random scripts, and not 2."""
    count = os.environ.get("BRIAN_RELAUNCHED", "2")

    def start(hash_seed: int, litter: int) -> subprocess.Popen[str]:
        command = [sys.executable, "-m", "tests.brian.relaunching", "0", count, str(litter)]
        environment, root = os.environ | {"PYTHONHASHSEED": str(hash_seed)}, Path(__file__).parents[2]
        return subprocess.Popen(command, cwd=root, env=environment, stdout=subprocess.PIPE, text=True)

    launches = [start(1, 0), start(2, 9), start(3, 8)]
    first, *others = (it.communicate()[0].splitlines() for it in launches)
    assert [it.returncode for it in launches] == [0] * 3
    assert len(first) > 6
    assert others == [first] * 2


SHIFTED = """
spare = [NeuronGroup(1, "") for _ in range(9)]
spare += [Synapses(it) for it in spare]
G = NeuronGroup(1, "v : 1", threshold="True")
H = NeuronGroup(2, "", threshold="i == 1")
A = Synapses(H, G, on_pre="v += 1"); B = Synapses(H, G, on_pre="v *= 2")
A.connect(); B.connect(); M = SpikeMonitor(H)
del spare
Network(G, H, A, B, M).run(1*ms)
"""


def test_objects_whose_order_matters_keep_that_of_brians_names(tmp_path: Path) -> None:
    assert_as_in_brian(SHIFTED, out=tmp_path)


def test_a_store_has_the_scripts_names_or_refuses_them(tmp_path: Path) -> None:
    name = run_script(SHIFTED)["H"].name
    assert len(brian2.get_device().results.spikes(name)) == 10
    run_script(
        """
        import gc; gc.collect()
        gone, E = NeuronGroup(1, ""), NeuronGroup(1, "v : 1", threshold="True")
        del gone
        I = NeuronGroup(1, "v : 1", threshold="True")
        Network(E, I).run(1*ms)""",
        out=tmp_path,
    )
    with pytest.raises(rv.UsageError, match="give each group a `name`"):
        _ = brian2.get_device().results


@pytest.mark.parametrize(("first_ms", "noise"), [(0, ""), (23, ""), (27, ""), (27, "+ rand()")])
def test_a_store_says_how_to_get_brians_times(first_ms: int, noise: str) -> None:
    times = (
        run_script(f"""
        G = NeuronGroup(1, "dv/dt = (2 - v)/(10*ms) : 1\\ng : 1", threshold="v > 1", reset="v = 0")
        S = Synapses(G, G, on_pre="g += 1 {noise}", delay=5*ms); S.connect()
        run({first_ms}*ms)
        M = SpikeMonitor(G); V = StateMonitor(G, "v", 0, name="trace")
        run(20*ms)""")["M"].t
        / brian2.ms
    )
    results = brian2.get_device().results
    origin_ms = float(results.model.name.split()[2])
    assert (results.spikes().times + origin_ms)[-len(times) :] == pytest.approx(times)
    assert first_ms - origin_ms == pytest.approx(5.2 if first_ms == 23 else 0.1, abs=0.11)
    assert len(results.samples("v_in_trace").values)


def test_only_the_first_run_of_a_network_collects_garbage(monkeypatch: pytest.MonkeyPatch) -> None:
    collections: list[None] = []
    monkeypatch.setattr(gc, "collect", lambda: collections.append(None))
    run_script("G = NeuronGroup(1, 'v : 1', threshold='True'); net = Network(G)" + "; net.run(1*ms)" * 3)
    assert len(collections) == 1


# Each kind of draw, with a result that follows from nothing else. G and S are what the conditions change.
NOISY = '''
{before}
seed(7)
G = NeuronGroup(5, "dv/dt = (I - v)/(10*ms) : 1\\nI : 1", threshold="v > 1", reset="v = 0")
G.v, G.I = "i/5.0", 3
S = Synapses(G, G, "u : 1", on_pre="v -= 0.01", delay=2*ms); S.connect()
P = PoissonGroup(20, 500*Hz); M = SpikeMonitor(P)
N = NeuronGroup(6, """dx/dt = xi/ms**0.5 : 1
    common : 1 (shared)
    kicks : 1
    slow : 1
    failing : 1
    listed : 1
    jumps : 1
    total : 1""", method="euler", threshold="rand() < 0.2", reset="kicks += rand()")
N.run_regularly("common += randn(); slow += rand()", dt=0.3*ms, when="end")
A, B = (PoissonInput(it, "kicks", 10, 300*Hz, 1) for it in (N[:3], N[3:]))
F = Synapses(P, N, on_pre="failing += int(rand() < 0.5)", delay=1*ms); F.connect()
L = Synapses(P, N, "w : 1", on_pre="listed += w*int(rand() < 0.5)"); L.connect(); L.w = "1 + i"
J = Synapses(P, N, on_pre="jumps = 0.5*jumps + rand()"); J.connect()
W = Synapses(P, N, "w : 1"); W.connect(); W.run_regularly("w += rand()", dt=0.2*ms)
D = Synapses(P, N, "dw/dt = xi/ms**0.5 : 1 (clock-driven)\\ntotal_post = w : 1 (summed)", method="euler")
D.connect()
U = Synapses(P, N, "w : 1", on_pre="w += rand()"); U.connect("i < 2")
{change}
{runs}'''


@functools.cache
def noise_with(change: str = "", before: str = "", runs: str = "run(9*ms); run(9*ms)") -> dict[str, Any]:
    outcome = outcome_of(NOISY.format(before=before, change=change, runs=runs))
    names = "M.i N.x N.common N.kicks N.slow N.failing N.listed N.jumps N.total W.w D.w U.w"
    assert all(outcome[it].any() for it in names.split())
    return {it: outcome[it].tolist() for it in names.split()}


@pytest.mark.parametrize(
    ("before", "change"),
    [
        ("", "G.I = 0"),
        ("", "G.active = S.active = False"),
        ("spare = [NeuronGroup(1, 'x : 1', name='a')]; spare[0].run_regularly('x += 1'); H = spare[0]", ""),
        ("", "S.delay = 3*ms"),
        ("", "S.delay = 30*ms"),
        ("", "del S"),
        ("", "T = Synapses(G, N, on_pre='x = 1.0*x', name='ahead'); T.connect()"),
        ("", "O = NetworkOperation(lambda: None, dt=3*ms)"),
        ("", "O = NetworkOperation(lambda: None, dt=0.5*ms, when='after_groups')"),
        ("", "O = NetworkOperation(lambda: None, dt=1.05*ms, when='end')"),
        ("", "O = NetworkOperation(lambda t: G.set_states({'I': t/ms}), dt=2*ms)"),
        ("", "V = StateMonitor(S, 'u', [0], dt=1*ms)"),
        ("", "V = StateMonitor(W, 'w', [0], dt=1*ms)"),
        ("", "V = StateMonitor(D, ['w', 'x_post'], [0], dt=1*ms)"),
    ],
)
def test_one_seed_gives_each_condition_the_same_input(before: str, change: str) -> None:
    assert noise_with(change, before) == noise_with()


def test_one_seed_gives_a_later_run_the_same_input() -> None:
    wait = "net = Network(collect()); net.t_ = 0.012\n"
    assert noise_with(runs=f"{wait}seed(3); net.run(9*ms)") == noise_with(runs="seed(3); run(9*ms)")


def test_a_seed_in_an_operation_repeats_the_input() -> None:
    monitor = run_script("""
        P = PoissonGroup(20, 500*Hz); M = SpikeMonitor(P)
        O = NetworkOperation(lambda: seed(3), dt=5*ms)
        run(10*ms)""")["M"]
    first, second = (list(monitor.i[(monitor.t_ > 0.00495) == it]) for it in (False, True))
    assert first
    assert first == second


def test_no_two_draws_give_the_same_number() -> None:
    seen = run_script("""
        G = NeuronGroup(4, "a : 1\\nb : 1\\nc : 1\\nd : 1\\ne1 : 1\\ns : 1 (shared)", threshold="True")
        G.run_regularly("s = rand(); a = rand(); b = rand()")
        parts = [G[:2], G[2:], G[1:3], G[:1], G[3:]]
        for part, name in zip(parts, "ccddd"):
            part.run_regularly(f"{name} = rand()")
        S = Synapses(G, G, "w : 1", on_pre="e1 = rand()"); S.connect(j="i"); S.run_regularly("w = rand()")
        V, W = StateMonitor(G, True, True, when="end"), StateMonitor(S, "w", True, when="end")
        O = NetworkOperation(lambda t: G.set_states({"a": 0}), dt=0.3*ms)
        net = Network(collect(), parts); net.run(1*ms); net.run(1*ms)
        seen = np.concatenate([V.a, V.b, V.c, V.d, V.e1, V.s[:1], W.w]).ravel()""")["seen"]
    assert len(set(seen)) == len(seen) == 25 * 20


def test_each_call_of_a_seeded_function_gets_the_same_noise() -> None:
    seen = run_script("""
        def trial():
            seed(7)
            E, I = (NeuronGroup(4, "v : 1", threshold="v > 9", reset="v = 0") for _ in "EI")
            net = Network(E, I, PoissonInput(E, "v", 10, 100*Hz, 1)); net.run(5*ms)
            return net, list(E.v)
        spare = [NeuronGroup(1, "") for _ in range(7)]
        kept = [trial() for _ in range(3)]
        seen = [it[1] for it in kept]""")["seen"]
    assert seen == [seen[0]] * 3
    assert any(seen[0])


def test_a_seeded_task_resumes_in_a_worker_that_keeps_objects_of_other_tasks(tmp_path: Path) -> None:
    text = """
        import multiprocessing
        kept = []
        def trial(k):
            seed(k)
            G = NeuronGroup(3, "dv/dt = -v/(5*ms) + xi/sqrt(ms) : 1", threshold="v > 9", method="euler")
            part = G[:2]; part.run_regularly("v += 0.01")
            S = Synapses(part, G, on_pre="v += 1"); S.connect()
            kept.append(network := Network(G, S, StateMonitor(part, "v", True)))
            network.run(2*ms)
            return float(G.v[0])
        with multiprocessing.get_context("fork").Pool(1, maxtasksperchild={}) as pool:
            print(json.dumps(pool.map(trial, range(3), 1)))"""
    in_one, in_three = (answer_of(tmp_path, text.format(it), "--out", "out") for it in (None, 1))
    assert in_one == in_three
    assert len(stores_in(tmp_path / "out")) == 3
