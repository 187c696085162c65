"""Random scripts give NEST's results, and the same bits whatever else is done beside them."""

import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from random_scripts import MEMBRANE, Script

import ranvier.pynn

SEEDS = range(int(os.environ.get("PYNN_SCRIPTS", "16")))


@pytest.mark.parametrize("seed", SEEDS)
def test_a_script_gives_nests_results(seed: int) -> None:
    ours, theirs = (Script(it, seed).run() for it in (ranvier.pynn, pytest.importorskip("pyNN.nest")))
    assert ours.keys() == theirs.keys()
    for name, values in reversed(theirs.items()):
        np.testing.assert_allclose(ours[name], values, rtol=1e-4, atol=1e-9, err_msg=name)


def set_all_as_it_is(script: Script) -> None:
    for cells in script.cells:
        cells.set(**{name: cells.get(name) for name in MEMBRANE})
    script.cue.set(spike_times=script.cue.get("spike_times"))
    for source in script.currents:
        source.set_parameters(**source.get_parameters())
    for it in script.backgrounds:
        it.pre.set(**{name: it.pre.get(name) for name in ("rate", "start", "duration")})
    for it in script.projections + script.backgrounds:
        it.set(delay=it.get("delay", "array"))
        weights = it.get("weight", "array")
        if script.step == 0 or not it.synapse_type.learns:
            it.set(weight=weights)


def edit_an_unconnected_neighbour(script: Any) -> None:
    if script.step == 0:
        script.neighbour = script.sim.Population(2, script.sim.IF_curr_exp())
    script.neighbour.set(i_offset=script.step / 100)
    script.neighbour.inject(script.sim.NoisyCurrentSource(stdev=0.1, dt=script.dt))
    if script.step % 2:
        script.neighbour.record("v")
        script.neighbour.initialize(v=-60)


def end_after_each_run(script: Script) -> None:
    script.sim.end()


@pytest.mark.parametrize("disturb", [set_all_as_it_is, edit_an_unconnected_neighbour, end_after_each_run])
@pytest.mark.parametrize("seed", SEEDS[::2])
def test_what_changes_nothing_changes_no_result(seed: int, disturb: Callable[[Script], None]) -> None:
    calm = Script(ranvier.pynn, seed, is_noisy=True).run()
    np.testing.assert_equal(Script(ranvier.pynn, seed, is_noisy=True, disturb=disturb).run(), calm)


@pytest.mark.parametrize("seed", SEEDS[1::4])
def test_a_script_resumes_its_store(seed: int, tmp_path: Path) -> None:
    first, second = (Script(ranvier.pynn, seed, is_noisy=True, store=tmp_path).run() for _ in range(2))
    np.testing.assert_equal(second, first)
