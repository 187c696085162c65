"""Synapses that do more than pass spikes on: what the random scripts do not cover, and what they cost."""

import ast
import re
import textwrap
from pathlib import Path
from typing import Any

import brian2
import numpy as np
import pytest

from ranvier.brian2 import NotSupportedError

from .comparing import assert_as_in_brian, outcome_of, run_script

GROUP = """
G = NeuronGroup(
    8, "dv/dt = (1.5 + 0.1*i - v + g + x)/(3*ms) : 1\\ndg/dt = -g/(2*ms) : 1\\nx : 1\\ny : 1",
    threshold="v > 1", reset="v = 0", method="euler", name="G",
)
G.v = "i/N"
seen = []
"""
NMDA = "'w : 1\\nds/dt = -s*(1 + s)/(9*ms) : 1 (clock-driven)\\nx_post = w*s : 1 (summed)', method='euler'"
WIRED = "; S.connect(); S.w = '0.01*(1 + sin(i + 2*j))'"


def model_of_last_run() -> Any:
    return brian2.get_device().results.model


@pytest.mark.parametrize(
    ("lines", "stride"),
    [
        ("S = Synapses(G, G, 'w : 1\\nx_post = w*(v_pre - v_post) : 1 (summed)', on_pre='g += w')", 1),
        (f"S = Synapses(G, G, {NMDA}, on_pre='s += 1; g += w', on_post='s *= 0.9', delay=0.5*ms)", 1),
        (f"S = Synapses(G, G, {NMDA}, on_pre='s += 1; g += w*s')", 2),
        ("S = Synapses(G, G, 'w : 1', on_pre='g += w*v_pre')", 1),
        ("S = Synapses(G, G, 'w : 1', on_pre='g += w; w += 1e-3'); S.run_regularly('w *= 0.9', dt=2*ms)", 1),
    ],
    ids=["gap junctions", "NMDA", "passing on what is learnt", "a variable of the source", "a decay"],
)
def test_a_common_synapse_needs_no_neuron_and_no_idle_steps(lines: str, stride: int) -> None:
    assert_as_in_brian(f"{GROUP}{lines}{WIRED}\nrun(9*ms); run(4*ms)")
    model = model_of_last_run()
    assert model.dt == pytest.approx(0.1 / stride)
    assert [name for name in model.populations if "prompts" not in name] == ["G"]


@pytest.mark.parametrize(
    "lines",
    [
        "S = Synapses(G, G, 'w : 1', on_pre='g += w', on_post='w *= 0.9', delay={'post': ms})",
        "S = Synapses(G, G, 'w : 1', on_pre={'a': 'g += w', 'b': 'w *= 0.9'}, delay={'a': ms})",
        "S = Synapses(G, G, 'w : 1', on_pre='v += w', on_post='w = v/99')",
        "S = Synapses(G, G, 'w : 1\\nz : 1 (linked)\\nk : integer', on_pre='g += w*z'); "
        "S.z = linked_var(G, 'v', index='k')",
    ],
    ids=["a late on_post", "two delays", "reading what spikes add", "a linked variable"],
)
def test_a_synapse_beyond_the_engines_gives_what_brian_gives(lines: str) -> None:
    assert_as_in_brian(f"{GROUP}{lines}{WIRED}\nM = StateMonitor(S, 'w', [9, 3])\nrun(9*ms); run(4*ms)")


def test_brians_list_of_statements_whose_order_does_not_matter() -> None:
    # That module cannot be imported without Brian's own marks for pytest.
    text = (Path(brian2.__file__).parent / "tests/test_synapses.py").read_text()
    [examples] = re.findall(r"(?ms)^permutation_analysis_good_examples = (.*?^\])", text)
    refused = []
    for example in ast.literal_eval(examples):
        code = re.sub("_syn|_const|_shared", "", textwrap.dedent(example))
        # With NumPy, Brian's `w = a; a += 1` adds to both, since they are one array.
        code = code.replace("w = a\na +=", "w = abs(a)\na +=")
        names = {it: sorted(set(re.findall(rf"(\w+)_{it}\b", example))) for it in ("pre", "post", "syn")}
        models = {kind: "".join(f"{name} : 1\n" for name in own) for kind, own in names.items()}
        models["syn"] += "x : 1 (shared)" * ("x_shared" in example)
        groups = zip("ABS", names.values(), strict=True)
        values = "; ".join(f"{group}.{name} = '0.5 + rand()'" for group, own in groups for name in own)
        try:
            assert_as_in_brian(f"""
A, B = NeuronGroup(3, {models["pre"]!r}, threshold="True"), NeuronGroup(3, {models["post"]!r})
S = Synapses(A, B, {models["syn"]!r}, on_pre={code!r}, namespace={{"c": 42}}); S.connect()
{values}
run(0.3*ms)""")
        except NotSupportedError:
            refused.append(code.strip())
    assert refused == [f"v_pre = {it}\nw = v_pre" for it in "0cx"]


def test_a_sum_over_a_rule_needs_no_list() -> None:
    variables = run_script("""
        G = NeuronGroup(400, "dv/dt = (x - v)/ms : 1\\nx : 1", method="euler"); G.v = "i % 2"
        S = Synapses(G, G, "x_post = v_pre/100 : 1 (summed)")
        S.connect(i="k for k in sample(N_pre, size=100)")
        run(0.1*ms)
    """)
    synapses = variables["S"]
    assert not brian2.get_device().rule_of(synapses).is_listed
    np.testing.assert_allclose(variables["G"].x[:], np.bincount(synapses.j[:], synapses.i[:] % 2) / 100)


@pytest.mark.parametrize(
    ("arguments", "mean", "variance"),
    [
        ("'dw/dt = xi/(0.1*ms)**0.5 : 1 (clock-driven)', method='euler'", 0, 20),
        ("'w : 1', on_pre='w += rand()'", 10, 20 / 12),
        ("'w : 1', on_post='w += randn()'", 0, 20),
        ("'w : 1\\nr = rand() : 1 (constant over dt)', on_pre='w += r', on_post='w += r'", 20, 80 / 12),
    ],
)
def test_each_synapse_draws_its_own_numbers(arguments: str, mean: float, variance: float) -> None:
    ours = outcome_of(f"""G = NeuronGroup(100, "", threshold="True")
S = Synapses(G, G, {arguments}); S.connect(); run(2*ms)""")["S.w"]
    assert ours.mean() == pytest.approx(mean, abs=5 * np.sqrt(variance / ours.size))
    assert ours.var() == pytest.approx(variance, rel=5 * np.sqrt(2 / ours.size))


def test_a_draw_is_the_same_wherever_it_is_used() -> None:
    ours = outcome_of("""
        G = NeuronGroup(50, "a : 1\\nb : 1\\nc : 1\\nd : 1", threshold="True")
        S = Synapses(G, G, "w : 1", on_pre="r = rand(); a += r; b += r; w += r"); S.connect(j="i")
        T = Synapses(G, G, on_pre="r = rand(); c_pre += r; d_post += r"); T.connect(j="i")
        run(2*ms)
    """)
    for one, other in ("G.a", "S.w"), ("G.b", "S.w"), ("G.c", "G.d"):
        assert ours[one].std() > 0.5
        np.testing.assert_allclose(ours[one], ours[other], rtol=1e-8)


def test_a_rare_monitor_of_all_synapses_is_not_recorded_as_often_as_one_of_a_few() -> None:
    assert_as_in_brian(f"""{GROUP}
S = Synapses(G, G, "w : 1", on_pre="g += w; w += 1e-3"){WIRED}
few, every = StateMonitor(S, "w", [9]), StateMonitor(S, "w", True, dt=1.3*ms, when="end")
run(0.4*ms); run(20*ms)""")
    assert brian2.get_device().results.weight_traces(variable="w_").weights.shape[1] == 1


def test_code_with_a_function_in_python_runs_in_the_script() -> None:
    assert_as_in_brian(f"""{GROUP}
f = check_units(a=1, result=1)(lambda a: np.cumsum(a))
G.run_regularly("x = 0.1*f(v)", dt=ms)
H = NeuronGroup(3, "dv/dt = (2 + f(v))/(3*ms) : 1", threshold="v > 1", reset="v = f(v)/9", method="rk2")
S = Synapses(G, H, "w : 1", on_pre="v += w", delay=ms){WIRED}
M = SpikeMonitor(H)
run(6*ms)""")


def test_a_parameter_can_be_infinite_or_huge() -> None:
    assert_as_in_brian(f"""{GROUP}
G.y = [np.inf, -np.inf, 1e30, 0, 1, 2, 3, 4]; G.run_regularly("x = 1/(1 + exp(-y)) + int(y > 1e29)")
run(3*ms); G.y = 0""")


@pytest.mark.parametrize("learning", ["a", "z"])
def test_each_pathway_that_learns_has_its_own_place_and_its_own_spikes(learning: str) -> None:
    assert_as_in_brian(f"""{GROUP}
S = Synapses(G, G, "w : 1", on_pre=dict({learning}="w += 0.1", b="y += w", c="y *= 0.5", d="y -= w/3")){WIRED}
S.{learning}.delay = S.b.delay = S.c.delay = S.d.delay = 2*ms
S.{learning}.active = False; run(6*ms); S.{learning}.active = True; run(4*ms)""")


@pytest.mark.parametrize(
    "code",
    [
        "up = v_post > 0.5; w += a*int(up) - 3*a*int(not up); g += w",
        "y += (a*int(is_on) - 3*a*int(not is_on))*(1 - y)",
        "y = y*(1 - w) + w",
        "k = 2*w; y = clip(y + w, 0, 500*k); g += 0.3*w",
        "y += w - p*g_post + w*p",
        "y += w*(p - v_post)*(1 - p*v_post)",
        "g += 1e-21*large*w*(1 + v)",
    ],
)
def test_many_synapses_onto_a_neuron_may_have_values_that_differ(code: str) -> None:
    assert_as_in_brian(f"""{GROUP}
a, large = 1e-4, 10**18
S = Synapses(G, G, "w : 1\\np : 1\\nis_on : boolean", on_pre={code!r}); S.connect(n=3)
S.w, S.p, S.is_on = "0.01*rand()", "rand()", "rand() < 0.5"
run(9*ms)""")


@pytest.mark.parametrize(
    ("code", "variance"),
    [("w*(rand() < p)", 0.16 * 4), ("w*(rand() > 1 - p)", 0.16 * 4), ("w*p + p*randn()", 0.34)],
)
def test_each_static_synapse_may_have_its_own_chance_or_noise(code: str, variance: float) -> None:
    ours = outcome_of(f"""
        P, G = NeuronGroup(40, "", threshold="True"), NeuronGroup(400, "v : 1")
        S = Synapses(P, G, "w : 1\\np : 1", on_pre="v += {code}"); S.connect()
        S.w, S.p = "2*(-1)**i", "0.2 + 0.6*(i % 2)"
        run(1*ms)""")["G.v"]
    assert ours.mean() == pytest.approx(400 * -0.6, abs=5 * np.sqrt(variance))
    assert ours.var() == pytest.approx(400 * variance, rel=5 * np.sqrt(2 / 400))


@pytest.mark.parametrize("delay", ["", ", delay={'post': ms}"])
@pytest.mark.parametrize("on_post", ["q += 1; w += ltp", "q += 1; w *= 0.9; w += 0.1*room"])
def test_a_subexpression_has_the_values_from_before_the_event(on_post: str, delay: str) -> None:
    assert_as_in_brian(f"""{GROUP}
S = Synapses(G, G, '''w : 1
    dp/dt = -p/(5*ms) : 1 (event-driven)
    dq/dt = -q/(5*ms) : 1 (event-driven)
    ltp = 0.01*p*(1 - w) : 1
    room = 0.2 - w : 1''', on_pre="g += w; p += 1", on_post={on_post!r}{delay}){WIRED}
run(12*ms)""")


ALIASES = """
P = SpikeGeneratorGroup(3, [0, 1, 2], [1, 1, 1]*ms, period=2*ms)
G = NeuronGroup(2, "x : 1\\ny : 1\\ns = 2*x : 1")
S = Synapses(P, G, "u : 1\\nr : 1\\nreleased = u*r : 1\\ndrive = 1 - x_post : 1", on_pre={!r})
S.connect(); S.r = "1 + i"
"""


@pytest.mark.parametrize(
    "code",
    [
        "u += 0.2*(1 - u); x += released; y += 0.1*(1 - y)",
        "u += 0.2*(1 - u); x += released; y = clip(y + 0.1, 0, 1)",
        "u += 0.2*(1 - u); x += released; y += 0.1",
        "x += 0.1*(1 - x); y += drive",
        "x += 0.1*r*(1 - x); y += s; x *= 0.5; y += s*x",
        "x += 0.1*(1 - x); y += x_post",
    ],
)
def test_a_pathway_that_changes_a_neuron_loads_its_names_when_brian_does(code: str) -> None:
    assert_as_in_brian(ALIASES.format(code) + "run(4*ms)")


@pytest.mark.parametrize("part", ["G", "G[:1]", "G[1:]"])
def test_a_subgroups_subexpression_has_the_values_from_before_its_statements(part: str) -> None:
    assert_as_in_brian(f"""
        G = NeuronGroup(2, "x : 1\\ny : 1\\ns = 2*x : 1")
        part = {part}; part.run_regularly("x += 1; y += s", dt=ms)
        run(4*ms)""")


def test_a_pathway_of_which_brian_would_lose_a_change_is_refused() -> None:
    with pytest.raises(NotSupportedError, match=r"^script.py:4: .*both x and x_post"):
        run_script(ALIASES.format("x += 0.1*(1 - x); x_post += 1") + "run(4*ms)")


@pytest.mark.parametrize("when", ["thresholds", "end"])
@pytest.mark.parametrize(
    "between",
    [
        "P.set_spikes([0], [9]*ms)",
        "P.set_spikes([0, 1, 2], [1.01, 1.02, 1.03]*ms); run(0.3*ms)",
        "store(); run(3*ms); restore(); P.set_spikes([0], [9]*ms)",
    ],
)
def test_a_generators_spikes_on_their_way_keep_their_order_after_set_spikes(between: str, when: str) -> None:
    assert_as_in_brian(f"""
        P = SpikeGeneratorGroup(3, [2, 1, 0], [1.01, 1.02, 1.03]*ms, when={when!r})
        G = NeuronGroup(1, "v : 1\\nwinner : 1")
        S = Synapses(P, G, "w : 1", on_pre="v = 0.5*v + w", delay=2*ms); S.connect(); S.w = "1 + i"
        T = Synapses(P, G, on_pre="winner = i + 1", delay=1.5*ms); T.connect()
        run(2*ms); {between}; run(3*ms)""")


@pytest.mark.parametrize(
    "lines",
    [
        "run(1.4*ms); P.set_spikes([3, 2, 1, 0], [0.1, 0.3, 0.5, 0.7]*ms, period=ms)",
        "run(0.4*ms); P.set_spikes([3, 2, 1, 0], [0.1, 0.3, 0.5, 0.7]*ms, period=ms)",
        "run(0.2*ms); P.active = False; run(0.4*ms); P.active = True",
        "run(0.9*ms); P.active = False; run(0.7*ms); P.active = True",
        "run(0.2*ms); P.active = False; run(1.4*ms); P.active = True",
    ],
)
def test_a_periodic_generator_makes_up_for_the_spikes_that_brians_does(lines: str) -> None:
    assert_as_in_brian(f"""
        P = SpikeGeneratorGroup(4, [2, 1, 0, 3], [0, 0.3, 0.5, 0.7]*ms, period=ms); M = SpikeMonitor(P)
        G = NeuronGroup(1, "v : 1"); S = Synapses(P, G, on_pre="v = v/2 + i", delay=0.1*ms); S.connect()
        {lines}
        run(0.1*ms); run(2*ms)""")


def test_a_periodic_generator_never_reaches_a_step_that_restore_has_left_beyond_its_period() -> None:
    assert_as_in_brian("""
        G = SpikeGeneratorGroup(4, [0, 1, 2], [0, 1, 2]*ms, period=3*ms); M = SpikeMonitor(G)
        store(); run(4.5*ms); G.set_spikes([3], [5]*ms); run(2*ms); restore(); run(7*ms)""")
