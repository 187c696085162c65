"""What the random scripts do not cover: rules, noise, stores, and the rarer ways to run."""

import re
import subprocess
import sys
from pathlib import Path

import brian2
import numpy as np
import pytest

import ranvier as rv

from .comparing import assert_as_in_brian, assert_same, outcome_of, run_script

LARGE = """
G = NeuronGroup(1000, "dv/dt = (1.3 - v)/(9*ms) : 1\\nx : 1", threshold="v > 1", reset="v = 0")
G.v = "i/N"; G.x = "i % 7"
M = SpikeMonitor(G)
"""
STDP = '''"""w : 1
da/dt = -a/(9*ms) : 1 (event-driven)
db/dt = -b/(9*ms) : 1 (event-driven)""", on_pre="v += w; a += 1e-4; w += b", on_post="b -= 1e-4; w += a"'''


def projections() -> list[dict[str, object]]:
    return list(brian2.get_device().results.model.to_dict()["projections"])


def test_a_pair_of_spikes_in_one_step_potentiates_with_a_delay_of_0() -> None:
    ours = assert_as_in_brian(f"""
G = NeuronGroup(2, "v : 1", threshold="timestep(t, dt) == 50", reset="")
S = Synapses(G, G, {STDP})
S.connect(i=0, j=1)
run(5.1*ms)""")
    assert ours["S.w"] == [1e-4]


def test_a_generator_can_be_the_target_of_synapses_that_learn() -> None:
    ours = assert_as_in_brian(f"""
G = SpikeGeneratorGroup(2, [0, 1, 1, 0], [0, 0, 3, 4]*ms, period=5*ms)
S = Synapses(G, G, {STDP.replace("v += w; ", "")}, delay=1.5*ms)
S.connect()
run(9.5*ms); run(8*ms)""")
    assert ours["S.w"].all()


@pytest.mark.parametrize(
    ("arguments", "rule"),
    [
        ("'i < 50'", "all_to_all"),
        ("'i != j', p=0.05", "pairwise_bernoulli"),
        ("'i >= 100 and x_post < 5', p='0.2/2'", "pairwise_bernoulli"),
        ("j='k for k in sample(N_post, size=30)'", "fixed_outdegree"),
        ("i='k for k in sample(N_pre, size=30)'", "fixed_indegree"),
    ],
)
@pytest.mark.parametrize("model", ['"w : 1", on_pre="v += w"', STDP], ids=["static", "plastic"])
def test_the_ranks_draw_a_rule_and_the_script_can_read_it_later(
    arguments: str, rule: str, model: str
) -> None:
    text = f"""{LARGE}
S = Synapses(G, G, {model})
S.connect({arguments})
S.w = "2e-4"; S.delay = 0.5*ms
run(8*ms)"""
    variables = run_script(text)
    assert rule in str(projections()[0]["rule"])
    assert not brian2.get_device().rule_of(variables["S"]).is_listed
    pairs = variables["S"].i[:], variables["S"].j[:]
    assert "i != j" not in arguments or (pairs[0] != pairs[1]).all()
    assert "x_post" not in arguments or (pairs[0].min(), (pairs[1] % 7).max()) == (100, 4)

    del variables
    listed = re.sub(r"S.connect\(.*", f"S.connect(i={pairs[0].tolist()}, j={pairs[1].tolist()})", text)
    assert_same(outcome_of(text + "\nrun(3*ms)"), outcome_of(listed + "\nrun(3*ms)", "runtime"))


@pytest.mark.parametrize("model", ['"w : 1", on_pre="v -= 2*w"', STDP], ids=["static", "plastic"])
@pytest.mark.parametrize(
    ("string", "mean", "deviation"),
    [
        ("1e-3 - rand()*2e-3/2", 5e-4, 1e-3 / 12**0.5),
        ("-(2 + randn())*1e-4", -2e-4, 1e-4),
        ("clip(randn()*1e-4, 0, inf)", 1e-4 / (2 * np.pi) ** 0.5, 1e-4 * (0.5 - 0.5 / np.pi) ** 0.5),
    ],
)
def test_the_ranks_draw_weights_and_delays(model: str, string: str, mean: float, deviation: float) -> None:
    delay = "0.5*ms" if model == STDP else "'rand()*2*ms'"
    values = f"S.connect('i != j', p=0.05); S.w = {string!r}; S.delay = {delay}"
    text = f"{LARGE}\nS = Synapses(G, G, {model})\n{values}\nrun(8*ms)"
    synapses = run_script(text)["S"]
    assert not brian2.get_device().rule_of(synapses).is_listed
    synapses = run_script(text.removesuffix("run(8*ms)"))["S"]
    listed = {name: getattr(synapses, name)[:].tolist() for name in ("i", "j", "w_", "delay_")}
    assert (np.mean(listed["w_"]), np.std(listed["w_"])) == pytest.approx((mean, deviation), rel=0.03)
    assert np.mean(listed["delay_"]) == pytest.approx(5e-4 if model == STDP else 1e-3, rel=0.02)

    del synapses
    text += "\nstore(); run(3*ms)"
    given = "S.connect(i={i}, j={j}); S.w_ = {w_}; S.delay_ = {delay_}".format(**listed)
    assert_same(outcome_of(text), outcome_of(text.replace(values, given), "runtime"))


@pytest.mark.parametrize(
    ("code", "mean", "variance"),
    [
        ("P = PoissonInput(G, 'v', 3, 2000*Hz, 1)", 0.6, 0.48),
        ("P = PoissonInput(G, 'v', 4, 9000*Hz, 1)", 3.6, 0.36),
        ("P = PoissonInput(G, 'v', 1000, 100*Hz, 1)", 10, 9.9),
        (
            "P = PoissonGroup(2, 1/defaultclock.dt);"
            "S = Synapses(P, G, 'w : 1', on_pre='v += w*(rand() < 0.25)');"
            "S.connect(); S.w = '1 + 2*i'",
            1,
            1.875,
        ),
        (
            "P = PoissonGroup(12, 1/defaultclock.dt); S = Synapses(P, G, on_pre='v += int(rand() < 0.25)');"
            "S.connect()",
            3,
            2.25,
        ),
        ("G.run_regularly('v += poisson(2.5)')", 2.5, 2.5),
        ("G.run_regularly('v += 1 + 2*randn()')", 1, 4),
        (
            "P = PoissonGroup(2000, '3000*Hz'); S = Synapses(P, G, on_pre='v += 1'); S.connect(j='i')",
            0.3,
            0.21,
        ),
        (
            "P = PoissonGroup(4, 1/defaultclock.dt); "
            "S = Synapses(P, G, on_pre='x = rand(); v += int(x < 0.25)'); S.connect()",
            1,
            0.75,
        ),
    ],
)
def test_random_input_has_brians_distribution(code: str, mean: float, variance: float) -> None:
    text = f"G = NeuronGroup(2000, 'v : 1')\n{code}\nM = StateMonitor(G, 'v', True)\nrun(10.1*ms)"
    steps = np.diff(outcome_of(text)["M.v"], axis=0)
    assert steps.mean() == pytest.approx(mean, abs=5 * np.sqrt(variance / steps.size))
    assert steps.var() == pytest.approx(variance, rel=0.02)


def test_noise_follows_the_seed_and_is_new_in_each_run() -> None:
    seen = run_script("""
        G = NeuronGroup(3, "dv/dt = xi/ms**0.5 : 1\\ncommon = randn() : 1 (shared, constant over dt)")
        store()
        seen = []
        for is_repeated in False, False, True:
            restore(restore_random_state=is_repeated); run(1*ms); seen.append([*G.v, G.common[:]])
    """)["seen"]
    assert seen[0] == seen[2]
    assert len({float(it) for it in seen[0] + seen[1]}) == 8


def test_failures_of_synapses_are_new_in_each_run() -> None:
    seen = run_script("""
        G = NeuronGroup(9, "v : 1", threshold="True", reset="")
        S = Synapses(G, G, on_pre="v += int(rand() < 0.5)"); S.connect()
        store(); run(2*ms); seen = [list(G.v)]; restore(); run(2*ms); seen.append(list(G.v))
    """)["seen"]
    assert seen[0] != seen[1]


def test_synapses_that_are_switched_on_do_not_get_the_spikes_on_their_way() -> None:
    assert_as_in_brian(f"""{LARGE}
A = Synapses(G, G, on_pre="v += 0.01", delay=2*ms); A.connect(j="N_post - 1 - i")
B = Synapses(G, G, {STDP}, delay=1*ms); B.connect("abs(i - j) == 300"); B.w = 0.02; B.active = False
run(5*ms); B.active = True; run(0.3*ms); run(0.4*ms); run(5*ms)""")


@pytest.mark.parametrize(
    "lines",
    [
        "run(0*ms); run(3*ms); run(0*ms); run(2*ms)",
        "run(3*ms); defaultclock.dt = 0.05*ms; run(2*ms); defaultclock.dt = 0.5*ms; run(4*ms)",
        "run(3*ms); G.active = False; run(2*ms); G.active = True; S.post.active = False; run(3*ms)",
        "G.active = S.active = M.active = False; run(2*ms)",
        "S.post.when = 'end'; run(9*ms)",
        "X = StateMonitor(S, 'w', [7, 1], when='synapses'); run(9*ms)",
        "magic_network.schedule = 'start groups synapses thresholds resets end'.split(); S.delay = 0.2*ms; "
        "P = SpikeGeneratorGroup(1, [0, 0], [0, 3.9]*ms); B = Synapses(P, G, on_pre='v += 0.3'); "
        "B.connect(); run(4*ms); run(5*ms)",
        "X = StateMonitor(S, ['a', 'v_post'], [7, 1], dt=0.3*ms); run(9*ms); X.record_single_timestep()",
        "X = StateMonitor(S, ['a', 'lastupdate'], [7, 1], dt=0.3*ms, when='end'); run(9*ms)",
        "S.run_regularly('w = w/2 + a + 0.001*v_post', dt=2*ms, when='end'); run(9*ms)",
        "run(4*ms); S.connect(i=[1, 2], j=[5, 5]); S.w = 0.3; run(5*ms)",
        "E = Synapses(G, G, 'w : 1', on_pre='v += w; w *= 2'); E.connect(False); run(2*ms)",
        "B = Synapses(G, G, on_pre={'up': 'x += 1', 'down': 'x -= 1'}, on_post='v_pre -= 0.1', "
        "delay={'down': ms, 'post': 0.4*ms}); B.connect(j='(3*i) % 1000'); run(4*ms); run(4*ms)",
    ],
)
def test_a_rarer_way_to_run_gives_what_brian_gives(lines: str) -> None:
    assert_as_in_brian(f"""{LARGE}
S = Synapses(G, G, {STDP}); S.connect(j="(7*i) % 1000"); S.w = 0.01
W = StateMonitor(S, "w", [999, 3])
{lines}""")


@pytest.mark.parametrize(
    "weights",
    [[0.1, 0.3, 0.7], [1e-12, 1e-6, 1e3], [1e-15, 1e-3, 2e-3, 3e-3, 4e-3, 1e6]],
    ids=["few", "few and far apart", "many"],
)
def test_a_light_weight_keeps_its_digits_beside_heavy_ones(weights: list[float]) -> None:
    ours = outcome_of(f"""
        G = NeuronGroup({len(weights)}, "v : 1\\nu : 1", threshold="t == 0*ms")
        S = Synapses(G, G, "w : 1", on_pre="v += w"); S.connect(j="i"); S.w = {weights}
        each = [Synapses(G, G, on_pre=f"u += {{it}}") for it in S.w]
        for nth, it in enumerate(each):
            it.connect(i=0, j=nth)
        Network(G, S, each).run(1*ms)
    """)
    for name in "G.v", "G.u":
        np.testing.assert_allclose(ours[name], weights, rtol=0 if len(weights) <= 4 else 1e-12)


@pytest.mark.parametrize("step", [1e-21, 1e-9, 1e9])
def test_weights_that_are_learnt_from_0_can_have_any_size(step: float) -> None:
    assert_as_in_brian(f"""{LARGE}
H = NeuronGroup(1000, "q : 1", threshold="True")
S = Synapses(G, H, "w : 1", on_pre="q += w", on_post="w += {step}"); S.connect(j="i")
run(9*ms)""")


def test_an_operation_can_store_the_network_and_take_a_sample() -> None:
    assert_as_in_brian(f"""{LARGE}
S = Synapses(G, G, on_pre="x += 1", delay=2*ms); S.connect(j="i")
V = StateMonitor(G, "v", [0, 7], dt=3*ms)
@network_operation(dt=5*ms)
def act():
    V.record_single_timestep(); net.store()
net = Network(collect()); net.run(9*ms); net.restore(); net.run(3*ms)""")


def test_an_operation_can_use_arrays_that_it_took_before_the_run() -> None:
    assert_as_in_brian(f"""{LARGE}
S = Synapses(G, G, {STDP}); S.connect(j="N_post - 1 - i")
voltages, weights, seen = G.v_[:], S.w_[:], []
@network_operation(dt=1*ms)
def act():
    seen.append([voltages.sum(), weights.sum()]); voltages[::2] *= 0.9; weights[:] += 0.01
run(12*ms)""")


def test_a_state_can_be_stored_in_a_file_with_spikes_on_their_way(tmp_path: Path) -> None:
    network = f"{LARGE}\nS = Synapses(G[:500], G, on_pre='v += 0.1', delay=2*ms); S.connect(j='2*i')"
    path = str(tmp_path / "state")
    assert_as_in_brian(
        f"{network}\nrun(4*ms); store(filename={path!r}); run(4*ms); restore(filename={path!r}); run(3*ms)"
    )


def test_a_report_comes_at_the_beginning_on_the_way_and_at_the_end() -> None:
    text = f"{LARGE}\nseen = []\nrun(10*ms, report=lambda *it: seen.append(it[1]), report_period=0*ms)"
    assert run_script(text)["seen"] == pytest.approx(np.linspace(0, 1, 11))


SCRIPT = f"""
import os, sys
from brian2 import *
import ranvier.brian2
set_device("ranvier", out="results", seed=3, ranks=int(sys.argv[1]), threads=1)
{LARGE}
S = Synapses(G, G, {STDP}, delay=1*ms); S.connect(p=0.03); S.w = "rand()*0.01"
P = PoissonInput(G, "v", 10, 50*Hz, 0.01)
@network_operation(dt=5*ms)
def act(t):
    G.v[:10] = M.num_spikes % 5 / 5
    if t > 22*ms and sys.argv[2:]:
        os.kill(os.getpid(), 9)
run(15*ms); G.v = "v/2"; run(15*ms)
print(M.i[:].sum(), M.t_[:].sum(), S.w[:].sum(), G.v[:].sum())
"""


def test_a_script_that_was_killed_resumes_on_another_layout(tmp_path: Path) -> None:
    def python(folder: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        (tmp_path / folder).mkdir(exist_ok=True)
        command = [sys.executable, "-c", SCRIPT, *arguments]
        return subprocess.run(command, cwd=tmp_path / folder, stdout=subprocess.PIPE, text=True, check=False)

    whole = python("whole", "1")
    assert (whole.returncode, python("resumed", "2", "die").returncode) == (0, -9)
    assert python("resumed", "3").stdout == whole.stdout
    first = rv.open(tmp_path / "resumed/results/segment000")
    assert [it.start for it in first.epochs()].count(0) == 1
    first.verify(sample=20)


def test_a_script_is_spread_over_machines(tmp_path: Path) -> None:
    text = f"""{LARGE}
S = Synapses(G, G, {STDP}, delay=1*ms); S.connect("abs(i - j) % 300 == 1"); S.w = "0.01*sin(i)"
V, W = StateMonitor(G, "v", [0, 999]), StateMonitor(S, "w", [0, 5])
run(8*ms); run(8*ms, report="text")"""
    launcher = ["sh", "-c", 'for machine in a b; do "$@" & done; wait', "launcher"]
    options = {"machines": 2, "launcher": launcher, "address": "127.0.0.1", "placement": "interleaved"}
    assert_as_in_brian(text, out=tmp_path, **options)
    brian2.get_device().close()


def test_inputs_to_subgroups_that_overlap_are_independent() -> None:
    ours = outcome_of("""
        G = NeuronGroup(2000, "a : 1\\nb : 1")
        parts = G[:1000], G[1000:], G[500:1500]
        inputs = [PoissonInput(part, name, 1, 5000*Hz, 1) for part, name in zip(parts, "aab")]
        Network(G, inputs).run(10*ms)
    """)
    assert ours["G.a"].mean() == pytest.approx(50, abs=0.6)
    assert abs(np.corrcoef(ours["G.a"][500:1500], ours["G.b"][500:1500])[0, 1]) < 0.15


def test_a_script_runs_without_any_change(tmp_path: Path) -> None:
    script = f"""
from brian2 import *
set_device("cpp_standalone", directory="c")
{LARGE}
run(9*ms); print(M.num_spikes)"""
    (tmp_path / "script.py").write_text(script)
    command = [sys.executable, "-m", "ranvier.brian2", "--out", "results", "--threads", "1", "script.py"]
    printed = subprocess.run(command, cwd=tmp_path, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert int(printed) == len(rv.open(tmp_path / "results/segment000").spikes()) > 0


def test_the_first_script_of_the_docs_runs() -> None:
    page = (Path(__file__).parents[2] / "docs/from-brian.md").read_text()
    script = re.findall(r'```python title="Brian 2"\n(.*?)```', page, re.DOTALL)[0]
    assert run_script(script.replace('"ranvier"', '"ranvier", threads=2'))["spikes"].num_spikes > 1000
