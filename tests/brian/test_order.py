"""Several pathways and statements change one variable in Brian's order, to the bit."""

from itertools import permutations
from pathlib import Path

import numpy as np
import pytest

from .comparing import assert_as_in_brian, assert_same, outcome_of
from .processes import answer_of

SLOW = "on_pre='v += w; w *= 1.01', on_post='w /= 3', delay=dict(post=0.2*ms)"
GROUPS = """
P = NeuronGroup(8, "", threshold="(timestep(t, dt) + i) % 3 == 0")
G = NeuronGroup(8, "v : 1", threshold="v > 9", reset="v -= 9"); M = SpikeMonitor(G)
trace = StateMonitor(G, "v", True)
"""
RUNS = "run(1.1*ms); run(0.1*ms); run(2*ms)"


def pathway(name: str, arguments: str) -> str:
    return (
        f"{name} = Synapses(P, G, 'w : 1', {arguments}, name={name!r}); {name}.connect(p=0.7)\n"
        f"{name}.w = 'rand()/3'; {name}._pathways[0].delay = '(i % 3)*0.2*ms'\n"
    )


def assert_brians_bits(text: str) -> None:
    assert_same(outcome_of(text), outcome_of(text, "runtime"), is_exact=True)


def test_slow_synapses_break_a_tie_with_the_threshold_as_in_brian() -> None:
    ours = assert_as_in_brian(f"""
        P = SpikeGeneratorGroup(2, [0, 1], [0, 0]*ms)
        G = NeuronGroup(1, "v : 1", threshold="v > 0.6", reset="v = 0")
        A = Synapses(P, G, "w : 1", {SLOW}, name="a"); A.connect(); A.w = [0.3, 0.2]
        B = Synapses(P, G, on_pre="v += 0.1", name="b"); B.connect(i=0, j=0)
        M = SpikeMonitor(G); run(1*ms)""")
    assert ours["G.v"] == 0.3 + 0.2 + 0.1


@pytest.mark.parametrize("names", map("".join, permutations("ABC")))
def test_slow_synapses_add_at_their_place_among_the_pathways(names: str) -> None:
    kinds = SLOW, "on_pre='v += w'", "on_pre='v += w; w *= 0.99'"
    assert_brians_bits(GROUPS + "".join(map(pathway, names, kinds)) + RUNS)


@pytest.mark.parametrize(
    "lines",
    [
        pathway("B", "on_pre='v += w*(9 - v)/7'"),
        pathway("B", "on_pre='v += w'") + pathway("C", SLOW) + pathway("D", "on_pre='v -= 0.1'"),
        pathway("B", "on_pre='v += w'") + "O = NetworkOperation(lambda: setattr(G, 'v', 'v/2'), dt=0.7*ms)",
        pathway("B", "on_pre='v += w'") + "run(1*ms); store(); run(0.3*ms); restore()",
        pathway("B", "on_pre='v += w'")
        + "magic_network.schedule = ['start', 'groups', 'synapses', 'thresholds', 'resets', 'end']",
    ],
    ids=["more than adding", "in turns", "an operation", "restored", "synapses first"],
)
def test_a_static_pathway_waits_for_slow_synapses(lines: str) -> None:
    assert_brians_bits(f"{GROUPS}{pathway('A', SLOW)}{lines}\n{RUNS}")


@pytest.mark.parametrize("between", ["v += 0.3", "v *= 0.9"])
@pytest.mark.parametrize("later", ["v += w", "v += w; w *= 0.99"])
def test_a_pathway_waits_for_statements_that_follow_another(between: str, later: str) -> None:
    lines = pathway("A", "on_pre='v += w'") + pathway("B", f"on_pre={later!r}")
    assert_brians_bits(
        f"{GROUPS}{lines}G.run_regularly({between!r}, when='synapses'); B.pre.order = 1\n{RUNS}"
    )


@pytest.mark.parametrize("delay", ["0.3*ms", "'rand()*ms'"])
def test_synapses_of_a_rule_that_wait_keep_their_delays(delay: str) -> None:
    ours = outcome_of(f"""
        P, G = SpikeGeneratorGroup(150, [0], [0]*ms), NeuronGroup(150, "v : 1", threshold="False")
        A = Synapses(P, G, "w : 1", {SLOW}, name="a"); A.connect(j="i")
        B = Synapses(P, G, on_pre="v += 1", name="b"); B.connect(); B.delay = {delay}
        trace = StateMonitor(G, "v", True, when="end"); run(0.2*ms); run(1*ms)
        seen = [B.delay[0, :]/defaultclock.dt]""")
    np.testing.assert_array_equal(ours["trace.v"].argmax(axis=0), ours["seen[0]"].round())


@pytest.mark.parametrize("rest", ["", ", on_post='w /= 3', delay=dict(post=0.2*ms)"], ids=["quick", "slow"])
@pytest.mark.parametrize("code", ["v += w; v += 0.1", "v += 0.3; v += w; v -= 0.1; v += w/7"])
def test_the_statements_of_a_pathway_that_learns_add_one_by_one(code: str, rest: str) -> None:
    assert_brians_bits(GROUPS + pathway("A", f"on_pre='{code}; w *= 0.99'{rest}") + RUNS)


TRIALS = """
import gc; gc.collect()
seen = []
for trial in range(3):
    P = SpikeGeneratorGroup(1, [0], [0]*ms)
    G = NeuronGroup(1, "v : 1", threshold="v > 0.6", reset="v = 0")
    pathways = [Synapses(P, G, on_pre=f"v += {it}") for it in (0.3, 0.2, 0.1)]
    [it.connect() for it in pathways]
    M = SpikeMonitor(G); net = Network(P, G, pathways, M); net.run(1*ms)
    seen.append(int(M.num_spikes))
print(json.dumps(seen))"""


@pytest.mark.parametrize("options", [[], ["--out", "out"], ["--out", "out", "--overwrite"]])
def test_unnamed_pathways_of_a_loop_add_in_the_order_of_brians_names(
    options: list[str], tmp_path: Path
) -> None:
    assert answer_of(tmp_path, TRIALS, *options) == [1, 0, 1]


def test_a_rerun_with_other_automatic_names_keeps_the_order_of_its_store(tmp_path: Path) -> None:
    litter = "gc.disable(); old = [Synapses(NeuronGroup(1, '')) for _ in 'abc']; old.append(old); del old"
    shifted = TRIALS.replace("seen = []", f"seen = []; {litter}")
    assert answer_of(tmp_path, TRIALS, "--out", "out") == [1, 0, 1]
    assert answer_of(tmp_path, shifted, "--out", "out") == [1, 0, 1]
    assert answer_of(tmp_path, shifted, "--out", "out", "--overwrite") == [0, 1, 0]
