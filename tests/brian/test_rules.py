"""A rule and a list differ only in the synapses that they draw."""

import gc
from importlib import import_module
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from ranvier.brian2 import NotSupportedError

from .comparing import arrays_of, assert_as_in_brian, outcome_of, run_script

CELLS = """
G = NeuronGroup(210, "dv/dt = (1.1 + i/9 - v)/(9*ms) : 1\\nx : 1", threshold="v > 1", reset="v = 0", name="G")
"""


@pytest.mark.parametrize(
    ("arguments", "major"),
    [
        ("i='k for k in sample(N_pre, p=0.5)'", "j"),
        ("i='k for k in sample(N_pre, size=100)'", "j"),
        ("j='k for k in sample(N_post, p=0.5)'", "i"),
        ("p=0.5", "i"),
    ],
)
def test_a_rule_lists_its_synapses_in_brians_order(arguments: str, major: str) -> None:
    for device in "runtime", "ranvier":
        synapses = run_script(f"{CELLS}\nS = Synapses(G, G[5:]); S.connect({arguments})", device)["S"]
        assert (np.diff(getattr(synapses, major)[:]) >= 0).all()


@pytest.mark.parametrize(("size", "arguments"), [(142, ""), (143, "'i != j'"), (20_000, "j='i'")])
def test_a_rule_that_draws_nothing_leaves_the_scripts_random_numbers_alone(size: int, arguments: str) -> None:
    assert_as_in_brian(f"""
        G = NeuronGroup({size}, "v : 1\\nx : 1")
        S = Synapses(G, G); S.connect({arguments})
        G.v = "rand()"; G.x = np.random.rand({size})""")


def test_the_counts_of_a_rule_between_subgroups_are_brians() -> None:
    assert_as_in_brian(f"""{CELLS}
S = Synapses(G[10:190], G[20:200], multisynaptic_index="k"); S.connect("i > 2")
seen = [S.N_incoming_post, S.N_outgoing_pre, S.N_incoming[:], S.N_outgoing[:], S.i[:], S.j[:]]""")


@pytest.mark.parametrize(
    ("saved", "loaded"),
    [
        ("S.connect(p=0.5); S.delay = 2*ms", "S.connect(p=0.5); S.delay = 2*ms"),
        ("S.connect(); S.delay = 'rand()*2*ms'", "seed(1); S.connect(); S.delay = 'rand()*2*ms'"),
        ("S.connect()", ""),
    ],
)
def test_a_state_from_a_file_brings_its_synapses_and_spikes(tmp_path: Path, saved: str, loaded: str) -> None:
    network, file = f"{CELLS}\nS = Synapses(G, G, on_pre='x += 1', name='S')", str(tmp_path / "state")
    first = outcome_of(f"{network}\n{saved}\nrun(5*ms); store(filename={file!r}); run(3*ms)")
    second = outcome_of(f"seed(2)\n{network}\n{loaded}\nrestore(filename={file!r}); run(3*ms)")
    assert first["G.x"].any()
    np.testing.assert_array_equal(second["G.x"], first["G.x"])


def test_delays_that_do_not_fit_the_synapses_from_a_file_are_refused(tmp_path: Path) -> None:
    network, file = f"{CELLS}\nS = Synapses(G, G, on_pre='x += 1', name='S')", str(tmp_path / "state")
    run_script(f"{network}\nS.connect(); store(filename={file!r})")
    with pytest.raises(NotSupportedError, match="does not store delays"):
        run_script(f"{network}\nS.connect(j='i'); S.delay = 'i*ms'; restore(filename={file!r})")


def test_connect_adds_to_synapses_that_came_from_a_file(tmp_path: Path) -> None:
    network, file = f"{CELLS}\nS = Synapses(G, G, name='S')", str(tmp_path / "state")
    run_script(f"{network}\nS.connect(j='i'); store(filename={file!r})")
    assert len(run_script(f"{network}\nrestore(filename={file!r}); S.connect()")["S"]) == 210 * 211


def test_the_weights_of_a_rule_outlive_their_synapses() -> None:
    text = f"{CELLS}\nS = Synapses(G, G, 'w : 1', on_pre='x += w; w += 0.1'); S.connect(); run(3*ms)"
    ours = run_script(text)["S"].w
    gc.collect()
    np.testing.assert_allclose(ours[:], outcome_of(text, "runtime")["S.w"])


@pytest.mark.parametrize(
    ("string", "mean", "deviation"),
    [
        ("0.2*ms*rand()", 0.1, 0.2 / 12**0.5),
        ("(1 + 0.03*randn())*ms", 1, 0.03),
        ("clip(0.1*ms*randn(), 0*ms, inf*ms)", 0.1 / (2 * np.pi) ** 0.5, 0.1 * (0.5 - 0.5 / np.pi) ** 0.5),
    ],
)
def test_drawn_delays_are_not_held_to_a_step(string: str, mean: float, deviation: float) -> None:
    text = f"{CELLS}\nS = Synapses(G, G, on_pre='x += 1'); S.connect(); S.delay = {string!r}"
    delays_ms = run_script(text)["S"].delay_[:] * 1e3
    assert (delays_ms.mean(), delays_ms.std()) == pytest.approx((mean, deviation), rel=0.02)


@pytest.mark.parametrize("call", ["run(3*ms)", "S.w[:]"])
@pytest.mark.parametrize("moment", ["_rules.order_by", "_plastic._weights", "_in_flight.checksum_of_pairs"])
def test_ctrl_c_while_a_rule_is_listed_keeps_what_it_has_learnt(
    monkeypatch: pytest.MonkeyPatch, call: str, moment: str
) -> None:
    first = """
G = NeuronGroup(150, "x : 1", threshold="timestep(t, dt) % 7 == i % 7")
S = Synapses(G, G, "w : 1", on_pre="x += w; w += 0.25", delay=ms); S.connect(); S.w = 1
run(3*ms)
"""
    expected = outcome_of(f"{first}run(3*ms)", "runtime")
    module, name = moment.split(".")
    plain = getattr(import_module(f"ranvier.brian2.{module}"), name)
    presses: list[BaseException] = []

    def interrupted(*arguments: Any) -> Any:
        if presses:
            raise presses.pop()
        return plain(*arguments)

    monkeypatch.setattr(f"ranvier.brian2.{moment}", interrupted)
    variables = run_script(first)
    presses.append(KeyboardInterrupt())
    with pytest.raises(KeyboardInterrupt):
        exec(call, variables)
    exec("run(3*ms)", variables)
    for key, values in arrays_of(variables).items():
        np.testing.assert_array_equal(values, expected[key], key)
