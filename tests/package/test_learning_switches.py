"""Switching `learning` on and off, for a weight that changes between events."""

import math
import os
import shutil
import signal
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from scipy.linalg import expm

import ranvier as rv

from .test_drifting_synapses import QUIET, one_synapse
from .test_exact_synapses import pair
from .test_staying_alive import THREE_MACHINES, below

END = 300
LEARNING = "projections.0.learning"
OLD_STORES = Path(__file__).parents[2] / "crates/cli/tests/old_stores/scripted"


@dataclass
class Experiment:
    """A trace `x` drives the weight, which also relaxes or grows, and `y` follows the weight."""

    leak: float
    following: float
    trains: list[list[int]]
    fires_at: list[int]
    # The setting of `learning` from each time on.
    settings: dict[int, bool]

    @classmethod
    def drawn(cls, seed: int) -> "Experiment":
        random = np.random.default_rng(seed)

        def times(count: int) -> list[int]:
            return sorted(random.choice(np.arange(2, END), count, replace=False).tolist())

        return cls(
            leak=float(random.choice([1, 1 / 30, 0, -1 / 100])),
            following=float(random.choice([0, 1, 1])),
            trains=[[], times(2), times(30)],
            fires_at=times(3),
            settings={time: bool((seed + nth) % 2) for nth, time in enumerate([0, *times(4)])},
        )

    def model(self, is_learning: bool) -> rv.Model:
        rule = rv.SynapseModel(
            "own",
            f"dw/dt = (x/10 + {self.leak}*(2 - w))/ms : 1; dx/dt = -x/(15*ms) : 1; "
            f"dy/dt = ({self.following}*w - y)/(40*ms) : 1",
            on_pre="x += 1; w += y/50",
            on_post="w *= 0.9; y += 1",
            weights={"min": 0, "max": 60},
        )
        return pair(self.trains, self.fires_at, 2, weight=3, synapse_model=rule, learning=is_learning)

    def stages(self) -> list[tuple[int, int, bool]]:
        """The start, the end and the setting of each."""
        starts = list(self.settings)
        return list(zip(starts, [*starts[1:], END], self.settings.values(), strict=True))

    def expected(self, train: list[int], end: int) -> list[float]:
        """`w`, `x` and `y` of one synapse, by a loop over its events. Its time lags by its delay."""
        events = [(time + 1, "1 post") for time in self.fires_at] + [(time, "2 pre") for time in train]
        events += [(time - 1, "3 switch") for time in self.settings if time > 0]
        w, x, y, now, is_learning = 3.0, 0.0, 0.0, 0, self.settings[0]
        for time, kind in [*sorted(it for it in events if it[0] < end), (end - 1, "read")]:
            of_w = [-self.leak, 0.1, 0, 2 * self.leak] if is_learning else [0] * 4
            slopes = np.array([of_w, [0, -1 / 15, 0, 0], [self.following / 40, 0, -1 / 40, 0], [0] * 4])
            w, x, y, _ = expm(slopes * (time - now)) @ [w, x, y, 1]
            w, now = min(max(w, 0), 60), time
            if kind == "1 post":
                w, y = w * 0.9 if is_learning else w, y + 1
            elif kind == "2 pre":
                w, x = min(w + y / 50, 60) if is_learning else w, x + 1
            elif kind == "3 switch":
                is_learning = not is_learning
        return [w, x, y]

    def check(self, reader: rv.Run | rv.Simulation, end: int) -> None:
        expected = [self.expected(train, end) for train in self.trains] * 2
        np.testing.assert_allclose(variables(reader), expected, rtol=1e-9, atol=1e-12)


def variables(reader: rv.Run | rv.Simulation, names: str = "wxy") -> Any:
    return np.transpose([reader.weights(variable=name).weight for name in names])


@pytest.mark.parametrize("seed", range(12))
def test_random_switches_give_the_values_of_a_plain_event_loop(seed: int) -> None:
    experiment = Experiment.drawn(seed)
    model = experiment.model(experiment.settings[0])
    with rv.Simulation(model, "stages", **QUIET) as simulation:
        for start, end, is_learning in experiment.stages():
            model.set(LEARNING, is_learning)
            experiment.check(simulation.run(end - start), end)
        staged = variables(simulation.results)

    # A closed loop that reads at each switch, launches that change a run, and forks all give the same bits.
    model = experiment.model(experiment.settings[0])
    with rv.Simulation(model, "loop", **QUIET) as simulation:
        for start, end, is_learning in experiment.stages():
            before = variables(simulation)
            model.set(LEARNING, is_learning)
            np.testing.assert_array_equal(variables(simulation), before)
            simulation.advance(end - start)
        np.testing.assert_array_equal(variables(simulation), staged)
    for start, end, is_learning in experiment.stages():
        model = experiment.model(is_learning)
        change: dict[str, Any] = {"change_at": start} if start else {}
        parent: dict[str, Any] = {"start_from": f"fork{start}"} if start else {}
        changed = rv.run(model, "changed", end, window=7, ranks=2, **change, **QUIET)
        fork = rv.run(model, f"fork{end}", end, **parent, **QUIET)
        np.testing.assert_array_equal(variables(changed), variables(fork))
    np.testing.assert_array_equal(variables(changed), staged)

    # States that were not kept are computed again, through the switches.
    for time in (*list(experiment.settings)[2:], END - 1):
        experiment.check(rv.open("stages").at(time), time)


@pytest.mark.parametrize("ms_after_switch", [0, 1])
def test_a_rank_that_is_lost_at_a_switch_changes_no_bit(ms_after_switch: int) -> None:
    experiment, earlier = Experiment.drawn(1), below(os.getpid())

    def last_values(*, kills: bool, **layout: Any) -> Any:
        model = experiment.model(experiment.settings[0])
        with rv.Simulation(model, "store" if kills else None, progress=False, **layout) as simulation:
            for start, end, is_learning in experiment.stages():
                model.set(LEARNING, is_learning)
                if ms_after_switch:
                    simulation.advance(ms_after_switch)
                variables(simulation)
                if kills and start > 0:
                    ranks = [pid for pid in below(os.getpid(), "worker") if pid not in earlier]
                    os.kill(ranks[start % len(ranks)], signal.SIGKILL)
                simulation.advance(end - start - ms_after_switch)
            experiment.check(simulation, END)
            return variables(simulation)

    np.testing.assert_array_equal(
        last_values(kills=True, address="127.0.0.1", **THREE_MACHINES), last_values(kills=False, threads=1)
    )


def test_a_switch_that_is_taken_back_before_a_step_leaves_no_trace() -> None:
    def last_values(*, wavers: bool) -> Any:
        model = Experiment.drawn(1).model(True)
        with rv.Simulation(model, **QUIET) as simulation:
            for _ in range(5):
                simulation.advance(37)
                for is_learning in [False, True] * wavers:
                    model.set(LEARNING, is_learning)
                    variables(simulation)
            return variables(simulation)

    np.testing.assert_array_equal(last_values(wavers=True), last_values(wavers=False))


def test_a_current_that_is_read_at_a_switch_has_the_weight_that_the_next_step_passes_on() -> None:
    model = one_synapse(rv.SynapseModel("own", "dw/dt = -w/(10*ms) : 1"), [49], learning=False)
    with rv.Simulation(model, **QUIET) as simulation:
        simulation.advance(50)
        model.set(LEARNING, True)
        assert model.populations["E"].get("I_syn_ex") == pytest.approx([10 * math.exp(-0.01)], rel=1e-6)
        simulation.advance(10)
        assert simulation.weights().weight == pytest.approx([10 * math.exp(-1)], rel=1e-12)


@pytest.mark.parametrize(("slope", "tau_ms"), [("-w", 1), ("-w", 100), ("(w - 5)", 10)])
def test_a_weight_goes_on_from_where_it_was_frozen_however_fast_it_changes(slope: str, tau_ms: int) -> None:
    model = one_synapse(rv.SynapseModel("own", f"dw/dt = {slope}/({tau_ms}*ms) : 1"), [], learning=False)
    with rv.Simulation(model, **QUIET) as simulation:
        simulation.run(1500)
        model.set(LEARNING, True)
        (weight,) = simulation.run(0.1).weights().weight
    expected = 10 * math.exp(-0.1 / tau_ms) if slope == "-w" else 5 + 5 * math.exp(0.1 / tau_ms)
    assert weight == pytest.approx(expected, rel=1e-12)


@pytest.mark.parametrize("is_learning", [True, False])
def test_a_fork_goes_on_from_a_frozen_state_of_numerics_8(is_learning: bool) -> None:
    """That state does not say that it is frozen, and has another number as its `w`."""
    shutil.copytree(OLD_STORES / "frozen_own_rule", "old")
    old = rv.open("old")
    w, x = variables(old, "wx").T
    model = old.model.set(LEARNING, is_learning)
    fork = rv.run(model, "fork", 40.1, start_from="old@40", **QUIET)
    slopes = np.array([[-is_learning / 100, 0], [1 / 30, -1 / 30]])
    np.testing.assert_allclose(variables(fork, "wx").T, expm(slopes * 0.1) @ [w, x], rtol=1e-12)
    again = rv.run(model, "again", 40.1, start_from="fork@40", **QUIET)
    np.testing.assert_array_equal(variables(again, "wx"), variables(fork, "wx"))


def test_the_first_state_of_a_fork_of_numerics_8_is_not_forked_again() -> None:
    """Its store does not say whether that state is frozen. The advice of the refusal works."""
    for name in "frozen_own_rule", "thawed_fork":
        shutil.copytree(OLD_STORES / name, name)
    old = rv.open("thawed_fork")
    with pytest.raises(rv.RanvierError, match=r"its own parent, \S*frozen_own_rule@40, or from a later time"):
        rv.run(old.model, "fork", 60, start_from="thawed_fork@40", **QUIET)
    with pytest.raises(rv.RanvierError, match="its own parent"):
        rv.Simulation(old.model, "script", start_from="thawed_fork@40", **QUIET).run(1)
    with pytest.warns(UserWarning, match="numerics version 8"):
        first_weights = old.at(40).weights().weight
    np.testing.assert_array_equal(first_weights, rv.open("frozen_own_rule").weights().weight)
    for start in "frozen_own_rule@40", "thawed_fork@50":
        assert rv.run(old.model, None, 60, start_from=start, **QUIET).committed == 60


@pytest.mark.parametrize("switch", [19, 20, 21, 23, 25])
@pytest.mark.parametrize("was_learning", [False, True])
def test_nothing_jumps_at_a_switch_after_the_end_of_a_deliver_interval(
    switch: int, was_learning: bool
) -> None:
    """That end has taken the synapse to 20 ms, while it is still read 4 ms behind the clock."""
    rule = rv.SynapseModel(
        "own", "dw/dt = -1/ms : 1; dy/dt = w/ms : 1; n : 1", on_post="n += 1", on_modulator="n += 0"
    )
    model = pair([[]], [12], weight=100, delay=6, synapse_model=rule, modulator="dopamine", modulator_delay=6)
    model.set({"projections.0.latency": 4, "projections.0.deliver_interval": 10, LEARNING: was_learning})
    with rv.Simulation(model, **QUIET) as simulation:
        simulation.advance(switch)
        ((w, y),) = variables(simulation, "wy")
        model.set(LEARNING, not was_learning)
        for ms in range(1, 9):
            simulation.advance(1)
            fall = 0 if was_learning else ms
            expected = [[w - fall, y + (w - fall / 2) * ms]]
            np.testing.assert_allclose(variables(simulation, "wy"), expected, rtol=1e-12)
        assert variables(simulation, "n") == 1, "the target's spike is taken once"
