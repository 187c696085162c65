"""Values at the ends of what doubles and integers hold, and inputs that equal a threshold."""

import brian2
import numpy as np
import pytest

import ranvier as rv
from ranvier.brian2 import NotSupportedError

from .comparing import assert_as_in_brian, assert_same, outcome_of, run_script

PAIR = """
P = NeuronGroup(10, "", threshold="timestep(t, dt) % 10 == 0")
G = NeuronGroup(10, "v : 1\\ng : 1", threshold="v >= 1", reset="v = 0"); M = SpikeMonitor(G)
"""


@pytest.mark.parametrize(
    "lines",
    [
        "S = Synapses(P, G, on_pre='v += 0.1'); S.connect()",
        "S = Synapses(P, G, 'w : 1', on_pre='v += w'); S.connect(j='i'); S.w = '1.0/(1 + i)'",
        "S = Synapses(P, G, 'w : 1', on_pre='v += w; w *= 1'); S.connect(); S.w = 0.1",
        "S = Synapses(P, G, 'w : 1', on_pre='g += w'); S.connect(j='i'); S.w = '1000.0**(10*i - 40)'",
        "S = Synapses(P, G, 'w : 1', on_pre='g += w'); S.connect(n=3); S.w = 1e9**np.random.randn(300)",
        "S = Synapses(P, G, 'w : 1', on_pre='g += w; w = 1e9*w + 1e-20'); S.connect()",
        "S = Synapses(P, G, 'w : 1\\nz : 1', on_pre='g += w*z; z *= 2'); S.connect(); "
        "S.w, S.z = 'i', '1e30*j'",
        "S = Synapses(P, G, 'w : 1', on_pre='v += w', on_post='w *= 0.9; g += w', delay=dict(post=0.2*ms)); "
        "S.connect(i=np.random.randint(0, 10, 90), j=np.arange(90) % 10); S.w = 'rand()/3'; "
        "S.pre.delay = '(i % 2)*ms'",
        "S = Synapses(P, G, 'w : boolean', on_pre='g -= w'); S.connect(); S.w = 'i > j'",
        "G.run_regularly('g -= 7.3', when='resets'); S = Synapses(P, G, on_pre='g += 7.1'); S.connect()",
        "G.g = 'i*1e30'; T = TimedArray([1e40, 1], ms); G.run_regularly('g += T(t)')",
        "O = NetworkOperation(lambda: setattr(G, 'g', 'g*1e5 + i'), dt=ms); G.run_regularly('g += 1')",
        "G.g = 1; G.run_regularly('g /= 2; v += 0.1*int(g > 0)')",
        "S = Synapses(P, G, 'w : 1'); S.connect(); S.w = 1; S.run_regularly('w /= 2')",
    ],
    ids=[
        *("ten spikes of 0.1", "a weight at the threshold", "ten that learn", "weights far apart"),
        *("several synapses between two neurons", "a weight that explodes", "huge variables of synapses"),
        *("slow synapses", "a boolean", "a later subtraction", "huge variables"),
        *("set by an operation", "a decay", "a decay in synapses"),
    ],
)
def test_a_script_has_brians_bits(lines: str) -> None:
    text = f"{PAIR}{lines}\nrun(2*ms); run({26 if '/= 2' in lines else 3}*ms)"
    assert_same(outcome_of(text), outcome_of(text, "runtime"), is_exact=True)


TIMED = """
K = SpikeGeneratorGroup(40, np.arange(80) % 40, (np.arange(80)//40 + 0.9*np.random.rand(80))*ms{period})
S = Synapses(K, G, "w : 1", {pathways}); S.connect(p=0.7, n=2)
S.w, S.delay = "rand()", "(i % 3)*0.3*ms"
trace = StateMonitor(G, "g", True)
"""
PATHWAYS = {
    "static": "on_pre='g += w; v += 0.01'",
    "more than adding": "on_pre='g += w*(1 - g) - 0.3*g'",
    "setting": "on_pre='g = i'",
    "learning": "on_pre='g += w; v += w/9; w *= 1.1', on_post='w /= 3'",
    "unfolded": "on_pre='g += w; v += w/9; w *= 1.1', on_post='w /= 3', delay=dict(post=0.2*ms)",
}


@pytest.mark.parametrize("period", ["", ", period=2*ms"])
@pytest.mark.parametrize("kind", PATHWAYS)
def test_a_generators_spikes_of_one_step_act_by_their_times(kind: str, period: str) -> None:
    text = PAIR + TIMED.format(pathways=PATHWAYS[kind], period=period) + "run(1.5*ms); run(3*ms)"
    assert_same(outcome_of(text), outcome_of(text, "runtime"), is_exact=True)


@pytest.mark.parametrize("change", ["K.set_spikes([], []*ms)", "K.active = False"])
@pytest.mark.parametrize("kind", ["more than adding", "learning", "unfolded"])
def test_they_keep_that_order_when_the_generator_no_longer_has_them(kind: str, change: str) -> None:
    text = PAIR + TIMED.format(pathways=PATHWAYS[kind], period="")
    text += f"run(2*ms); {change}; run(0.1*ms); run(1*ms)"
    assert_same(outcome_of(text), outcome_of(text, "runtime"), is_exact=True)


def test_synapses_that_learn_break_a_tie_with_the_threshold_as_in_brian() -> None:
    ours = assert_as_in_brian("""
        P = SpikeGeneratorGroup(3, [0, 1, 2], [0.04, 0.02, 0]*ms)
        G = NeuronGroup(1, "v : 1", threshold="v > 0.6", reset="v = 0")
        S = Synapses(P, G, "w : 1", on_pre="v += w; w *= 2"); S.connect(); S.w = [0.1, 0.2, 0.3]
        M = SpikeMonitor(G); run(1*ms)""")
    assert ours["G.v"] == 0.3 + 0.2 + 0.1


def test_unfolded_synapses_in_a_random_order_need_no_more_projections_than_sorted_ones() -> None:
    def projections(sources: str) -> int:
        text = f"""{PAIR}
S = Synapses(P, G, "w : 1", {PATHWAYS["unfolded"]}); S.connect(i={sources}, j=0); S.w = "rand()"
run(3*ms)"""
        brians = outcome_of(text, "runtime")
        assert_same(outcome_of(text), brians, is_exact=True)
        return len(brian2.get_device().results.model._tree["projections"])

    assert projections("np.random.randint(0, 10, 300)") == projections("np.arange(300) // 30")


@pytest.mark.parametrize("long_ago", [-10, -2])
def test_a_depressing_synapse_whose_last_spike_is_long_ago_transmits(long_ago: int) -> None:
    code = "x = 1 + (x - 1)*exp(-(t - last)/(50*ms)); v += 0.1*x; x *= 0.8; last = t"
    ours = assert_as_in_brian(f"""{PAIR}
S = Synapses(P, G, "x : 1\\nlast : second", on_pre={code!r}); S.connect(); S.last = {long_ago}*second
run(9*ms)""")
    assert len(ours["M.t"])


@pytest.mark.parametrize("learning", ["", "; u += 1"])
@pytest.mark.parametrize("drawn", ["1e-9*rand()", "clip(3 + randn(), 0, 3.3)"])
def test_a_drawn_weight_arrives_as_the_script_reads_it(drawn: str, learning: str) -> None:
    ours = outcome_of(f"""
        G = NeuronGroup(20000, "v : 1", threshold="t < dt/2")
        S = Synapses(G, G, "w : 1\\nu : 1", on_pre="v += w{learning}"); S.connect(j="i"); S.w = {drawn!r}
        run(1*ms)""")
    np.testing.assert_allclose(ours["G.v"], ours["S.w"], rtol=0, atol=1e-14 * ours["S.w"].max())


@pytest.mark.parametrize("learning", ["", "; w += 1"])
def test_a_synapse_reads_the_delay_that_was_drawn_for_it(learning: str) -> None:
    ours = outcome_of(f"""
        P, G = SpikeGeneratorGroup(150, [0], [0]*ms), NeuronGroup(150, "said : second\\ncame : second")
        S = Synapses(P, G, "w : 1", on_pre="said += w*delay; came += t{learning}"); S.connect()
        S.w, S.delay = 1, "rand()*2*ms"
        run(3*ms)""")
    assert ours["G.came"].std() > 4e-4
    np.testing.assert_allclose(ours["G.said"], ours["G.came"], atol=5.1e-5)


def test_a_subexpression_may_be_nan_where_it_is_not_recorded() -> None:
    assert_as_in_brian("""
        G = NeuronGroup(3, "dv/dt = i/ms : 1\\nr = sqrt(v - 1) : 1", threshold="v > 2", reset="v = 1.5")
        G.v = [0, 0, 1]
        M, N = StateMonitor(G, "r", [2]), SpikeMonitor(G, variables="r")
        run(3*ms)""")


@pytest.mark.parametrize(
    "lines",
    [
        "G.b = 'i + 1'; G.run_regularly('b = (b*1103515245 + 12345) % 2147483647')",
        "G.a = 70000; G.run_regularly('k = a*2; x = k*a')",
        "G.a = 2**31 - 5; G.run_regularly('a += 1')",
        "G.x = 3e9; G.run_regularly('x = int(x)')",
        "large = 2**60 + 1; G.run_regularly('x = large % 2')",
        "G.b = 2**60 + 1; G.run_regularly('a = b % 2')",
        "G.a = 2**31 - 5; S = Synapses(G, G, 'k : integer', on_pre='a += k'); S.connect(); S.k = 'i'",
        "H = NeuronGroup(1, 'r : second', threshold='True', refractory='r'); H.r = np.inf*ms",
    ],
)
def test_an_integer_that_leaves_its_type_is_refused(lines: str) -> None:
    group = "G = NeuronGroup(3, 'a : integer\\nb : integer\\nx : 1', threshold='True', dtype={'b': np.int64})"
    with pytest.raises(NotSupportedError, match=r"^script.py:\d: .*53 bits"):
        run_script(f"{group}\n{lines}\nrun(2*ms)")


def test_integers_reach_the_ends_of_their_types() -> None:
    assert_as_in_brian("""
        G = NeuronGroup(3, "a : integer\\nb : integer\\nc : integer", dtype={"b": np.int64})
        G.a, G.b, G.c = 2**31 - 11, "i + 1", 10 - 2**31
        G.run_regularly("a += 1; b = (b*48271 + 12345) % 2147483647; c -= 1")
        run(1*ms)""")


def test_a_store_refuses_to_give_what_is_not_the_scripts_weight() -> None:
    variables = run_script(f"""{PAIR}
S = Synapses(P, G, "w : 1", on_pre="v += w; w += 0.01"); S.connect(); S.w = "0.01*i"
T = Synapses(P, G, "w : 1", on_pre="g += 2*w"); T.connect(); T.w = "j"
run(3*ms)""")
    results = brian2.get_device().results
    with pytest.raises(rv.ModelError, match=r"not their weight.*w_"):
        results.weights()
    assert sorted(results.weights(variable="w_").weight) == sorted(variables["S"].w[:])
