"""The readers give the right values beyond each size at which they work in pieces or take another path.

Those sizes are constants in Rust, so these runs are really that large. Each is held to values that are known
without the reader: the script's own arrays, or a small run.
"""

import io
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest

import ranvier as rv
from tools.simulators.commands import RANVIER, output_of


def table_of(*command: object) -> pd.DataFrame:
    return pd.read_csv(io.BytesIO(output_of(RANVIER, *command)))


def in_order(synapses: rv.Synapses) -> rv.Synapses:
    """Sort synapses of which no two join the same pair."""
    order = np.argsort(synapses.target.astype(np.int64) << 32 | synapses.source)
    return rv.Synapses._make(it[order] for it in synapses)


def regular_neurons(copies: int) -> rv.Model:
    """Each neuron behaves like the one among the first 97 that has its number modulo 97."""
    model = rv.Model()
    params: dict[str, Any] = {"I_e": np.tile(np.linspace(3000, 30_000, 97), copies), "t_ref": 0.3}
    model.add_population("E", 97 * copies, params=params, record_V_m=slice(0, 97 * min(copies, 20)))
    return model


@pytest.fixture(scope="module")
def runs(tmp_path_factory: pytest.TempPathFactory) -> tuple[rv.Run, rv.Run]:
    """A small run, and one of 500 times the neurons. Its one window has many parts and batches."""
    folder = tmp_path_factory.mktemp("regular")
    small = rv.run(regular_neurons(1), folder / "small", 300, threads=1, progress=False)
    large = rv.run(
        regular_neurons(500), folder / "large", 300, ranks=3, window=300, threads=1, progress=False
    )
    return small, large


def test_spikes_of_many_parts_and_batches(runs: tuple[rv.Run, rv.Run]) -> None:
    small, large = (it.spikes() for it in runs)
    assert len(large) == 500 * len(small) > 16 << 20
    steps = [np.rint(it.times * 10).astype(np.int64) for it in (small, large)]
    assert (np.diff(steps[1] << 32 | large.neurons) > 0).all()
    has_fired = np.zeros((3001, 97), bool)
    has_fired[steps[0], small.neurons] = True
    assert has_fired[steps[1], large.neurons % 97].all()

    some = runs[1].spikes(runs[1].populations["E"][9000:30_000:7], 111.1, 222.2)
    is_chosen = np.isin(large.neurons, np.arange(9000, 30_000, 7)) & (steps[1] > 1111) & (steps[1] <= 2222)
    np.testing.assert_array_equal(some.neurons, large.neurons[is_chosen])
    np.testing.assert_array_equal(some.times, large.times[is_chosen])


def test_samples_of_many_parts_and_batches(runs: tuple[rv.Run, rv.Run]) -> None:
    small, large = (it.voltages().values.reshape(3000, -1) for it in runs)
    np.testing.assert_array_equal(large, np.tile(small, 20))


@pytest.mark.parametrize("gap", [500, 600])
def test_a_replay_of_neurons_that_are_far_apart(runs: tuple[rv.Run, rv.Run], gap: int) -> None:
    chosen = np.arange(30_000, 40_000, gap)
    found = runs[1].replay(runs[1].populations["E"][chosen], stop=20).values.reshape(200, -1)
    np.testing.assert_array_equal(found, runs[0].voltages(stop=20).values.reshape(200, 97)[:, chosen % 97])


def test_a_list_of_many_row_groups_onto_millions_of_targets() -> None:
    rows, model = np.random.default_rng(1).permutation(4_400_000), rv.Model()
    pre, post = model.add_population("pre", 2), model.add_population("post", 2_200_000)
    source, target, weight, delay = rows % 2, rows // 2, 1.0 + rows % 1001, (1 + rows % 13) / 2
    model.connect(pre, post, rv.FromArrays(source, target, weight, delay))
    order = np.argsort(rows)
    for found, given in zip(in_order(model.synapses()), (source, target + 2, weight, delay), strict=True):
        np.testing.assert_array_equal(found, given[order])


def test_a_large_state_is_read_in_place_and_in_many_batches(tmp_path: Path) -> None:
    """No neuron fires, so each of the 42 million synapses keeps the weight that it has drawn."""
    model = rv.Model()
    cells = model.add_population("E", 42_000)
    keys: dict[str, Any] = {"weight": rv.Uniform(1, 90), "delay": 1, "allow_multapses": False}
    model.connect(cells, cells, rv.FixedIndegree(1000), synapse_model="stdp_triplet_synapse", **keys)
    run = rv.run(model, tmp_path / "store", 1, ranks=2, threads=2, progress=False)
    assert sum(it.stat().st_size for it in (tmp_path / "store/state").rglob("*")) > 256 << 20
    everything = run.weights()
    assert len(everything.weight) == 42_000_000
    for first in 0, 2900, 23_900, 41_800:
        drawn = in_order(model.synapses(cells[first : first + 200]))
        own = slice(1000 * first, 1000 * (first + 200))
        np.testing.assert_array_equal([it[own] for it in everything], drawn)
        chosen = run.weights(cells[::3], cells[first : first + 200])
        np.testing.assert_array_equal(chosen, [it[drawn.source % 3 == 0] for it in drawn])


def test_the_command_lists_a_sheet_in_pieces(tmp_path: Path) -> None:
    """Each node of a torus has its four neighbours and itself as sources."""
    model, side = rv.Model(), 270
    positions = rv.spatial.Grid((side, side), extent=(side, side), wrap=True)
    cells = model.add_population("E", side**2, positions=positions)
    model.connect(cells, cells, rv.PairwiseBernoulli(1), mask=rv.spatial.Circular(1.2), weight=1, delay=1)
    model.save(file := tmp_path / "model.json")
    places, synapses = table_of("positions", file)[["x", "y"]].to_numpy(), table_of("synapses", file)
    assert len(np.unique(places.round(3), axis=0)) == len(places) == side**2
    assert len(synapses.drop_duplicates(["source", "target"])) == len(synapses) == 5 * side**2
    offsets = (places[synapses.source] - places[synapses.target] + side / 2) % side - side / 2
    assert np.hypot(*offsets.T).max() == pytest.approx(1)
