"""Whenever the script has control, each piece of state is current, or its use is refused."""

from pathlib import Path
from typing import Any

import brian2
import numpy as np
import pytest

import ranvier as rv
from ranvier.brian2 import NotSupportedError
from ranvier.brian2._segment import Segment
from ranvier.brian2._stores import Stores

from .comparing import assert_as_in_brian, assert_same, outcome_of, run_script
from .processes import stores_in

NETWORK = """
G = NeuronGroup(9, "dv/dt = (2 + i - v)/(5*ms) : 1\\nx : 1\\nI : 1", threshold="v > 1 + I", reset="v = 0")
P = SpikeGeneratorGroup(3, [0, 2, 1, 0, 1], [1, 3.01, 3.02, 6, 8]*ms)
S = Synapses(G, G, "w : 1", on_pre="x += w; w += 0.1", on_post="w *= 0.9", delay=2*ms); S.connect()
B = Synapses(P, G, on_pre="v += 0.2", delay=1*ms); B.connect(j="i")
M, Q, R = SpikeMonitor(G), SpikeMonitor(P), PopulationRateMonitor(G)
V, W = StateMonitor(G, "v", [0, 8]), StateMonitor(S, "w", [0, 80], dt=0.5*ms)
seen = []
"""


@pytest.mark.parametrize("error", ["KeyboardInterrupt", "SystemExit", "ValueError"])
@pytest.mark.parametrize("when", ["start", "end"])
def test_a_script_can_go_on_after_an_exception_in_an_operation(error: str, when: str) -> None:
    assert_as_in_brian(f"""{NETWORK}
@network_operation(dt=2.5*ms, when="{when}")
def fail(t):
    if t > 4*ms and not seen:
        G.x = 7; seen.append(1)
        raise {error}
try:
    run(9*ms)
except {error}:
    seen += [defaultclock.t_[:], G.v[:].sum(), S.w[:].sum(), M.num_spikes]
run(4*ms)""")


@pytest.mark.parametrize(
    "change",
    [
        "P.set_spikes([1, 1, 1, 2, 2], [1, 3, 4, 6, 8]*ms)",
        "P.set_spikes([2, 1], [5.5, 7]*ms); P.before_run({})",
        "P.set_spikes([2, 1], [0, 0.5]*ms, period=1*ms); P.before_run({})",
    ],
)
def test_an_operation_can_give_a_generator_other_spikes(change: str) -> None:
    assert_as_in_brian(f"""{NETWORK}
@network_operation(dt=5*ms)
def act(t):
    if t > 0:
        {change}
run(9*ms)""")


def test_an_operation_can_use_the_counts_that_it_took_before_the_run() -> None:
    assert_as_in_brian(f"""{NETWORK}
counts = M.count[:]
look = NetworkOperation(lambda: seen.append(counts.sum()), dt=2*ms)
run(9*ms)""")


def test_a_seed_in_an_operation_repeats_the_noise() -> None:
    ours = outcome_of("""
        G = NeuronGroup(3, "v : 1"); G.run_regularly("v = rand()", when="groups")
        V, again = StateMonitor(G, "v", True, when="end"), NetworkOperation(lambda: seed(3), dt=1*ms)
        run(3*ms)""")["V.v"]
    np.testing.assert_array_equal(ours[10:20], ours[20:])
    assert len(np.unique(ours[20:])) == 30


@pytest.mark.parametrize("operation", ["", "O = NetworkOperation(lambda: None, dt=1*ms)"])
def test_a_report_sees_the_time_and_the_monitors(operation: str) -> None:
    looks = "[done, defaultclock.t_[:], M.num_spikes, len(V.t), len(W.t), G.I[0]]"
    report = f"lambda _, done, *__: seen.append({looks})"
    text = f"{NETWORK}\n{operation}\nrun(10*ms, report={report}, report_period=0*ms)"
    ours, brians = (np.array(run_script(text, it)["seen"]) for it in ("ranvier", "runtime"))
    assert len(ours) == 11
    for row in ours:
        np.testing.assert_allclose(row, brians[np.argmin(abs(brians[:, 0] - row[0]))])


@pytest.mark.parametrize(
    ("use", "words"), [("G.v[0]", "a report uses v"), ("setattr(G, 'I', done)", "a report changes")]
)
def test_a_report_cannot_use_what_the_engine_has_within_a_step(use: str, words: str) -> None:
    with pytest.raises(NotSupportedError, match=words):
        run_script(f"{NETWORK}\nrun(10*ms, report=lambda _, done, *__: {use}, report_period=0*ms)")


@pytest.mark.parametrize(
    "operation", ["", "O = NetworkOperation(lambda: S.w[0] + G.v[0] + len(V.t), dt=1*ms)"]
)
def test_a_run_that_the_engine_cannot_finish_is_undone(operation: str) -> None:
    """The report and the operation bring monitors and variables forward before the failure."""
    ours = outcome_of(f"""{NETWORK}
{operation}
net = Network(collect()); net.run(2*ms)
H = [NeuronGroup(1, "y : 1")]; H[0].run_regularly("y = log((7*ms - t)/ms + 0.01)"); net.add(H)
try:
    net.run(9*ms, report=lambda *_: M.num_spikes + len(V.t), report_period=0*ms)
except NotImplementedError:
    net.remove(H)
net.run(8*ms)""")
    assert_same(ours, outcome_of(f"{NETWORK}\n{operation}\nrun(10*ms)", "runtime"))


def test_a_run_that_ctrl_c_has_undone_resumes(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    step_to = Segment._step_to

    def interrupted_once(segment: Segment, taken: int) -> None:
        monkeypatch.setattr(Segment, "_step_to", step_to)
        step_to(segment, taken // 2)
        raise KeyboardInterrupt

    text = f"""{NETWORK}
del W; N = PoissonInput(G, "v", 5, 100*Hz, 0.1)
try:
    run(9*ms)
except KeyboardInterrupt:
    assert (defaultclock.t_, M.num_spikes) == (0, 0)
    run(9*ms)
run(1*ms)"""
    calm = outcome_of(text)
    monkeypatch.setattr(Segment, "_step_to", interrupted_once)
    assert_same(outcome_of(text, out=tmp_path), calm)
    assert Segment._step_to is step_to
    assert stores_in(tmp_path) == ["segment000", "segment001"]


@pytest.mark.parametrize(
    "moment",
    [
        "ranvier.brian2._translation.Translation._fill_model",
        "ranvier._fronts.segments.begin",
        "ranvier.brian2._state.State.__init__",
        "ranvier.brian2._segment.Segment.commit",
        "ranvier.brian2._state.State.take_all",
    ],
)
def test_a_run_resumes_after_ctrl_c_at_its_very_start_or_end(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, moment: str
) -> None:
    def interrupted(*_: Any) -> None:
        monkeypatch.undo()
        raise KeyboardInterrupt

    text = f"""{NETWORK}
del W; N = PoissonInput(G, "v", 5, 100*Hz, 0.1)
try:
    run(9*ms)
except KeyboardInterrupt:
    assert (defaultclock.t_, M.num_spikes) == (0, 0)
    seen = [1]
    run(9*ms)
run(1*ms)"""
    calm = outcome_of(text)
    monkeypatch.setattr(moment, interrupted)
    assert_same(outcome_of(text, out=tmp_path), calm | {"seen[0]": np.array(1.0)})
    assert stores_in(tmp_path) == ["segment000", "segment001"]


def test_a_script_that_ctrl_c_has_stopped_can_be_run_again(tmp_path: Path) -> None:
    def outcome(signals: list[Any], **options: Any) -> dict[str, Any]:
        return outcome_of(
            f"""{NETWORK}
import signal
from brian2 import _int_handler
earlier, signals = signal.signal(signal.SIGINT, _int_handler), {signals}
press = NetworkOperation(lambda t: t > 3*ms and signals and signal.raise_signal(signals.pop()), dt=2*ms)
run(9*ms); G.I = 0.5; run(4*ms)
signal.signal(signal.SIGINT, earlier)""",
            **options,
        )

    # It comes first, so that neither launch on the store follows another test's script.
    calm = outcome([])
    assert outcome([2], out=tmp_path / "out")["t"] == pytest.approx(8.1e-3)
    brian2.get_device().stores = Stores()
    assert_same(outcome([], out=tmp_path / "out"), calm)
    assert stores_in(tmp_path / "out") == ["segment000", "segment001", "segment001-from-4.1ms"]
    assert rv.open(tmp_path / "out/segment000").committed >= 9


@pytest.mark.parametrize(
    "reader",
    [
        "X = StateMonitor(M, 'count', True, dt=1*ms)",
        "X = NeuronGroup(9, 'n : integer (linked)\\ny : 1'); X.n = linked_var(M, 'count'); "
        "X.run_regularly('y += n', dt=1*ms)",
    ],
)
def test_code_can_read_a_monitor(reader: str) -> None:
    assert_as_in_brian(f"{NETWORK}\n{reader}\nrun(5*ms); run(3*ms)")
