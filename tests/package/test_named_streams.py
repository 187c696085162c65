"""Draws that name their stream, and the ticks at which it goes on."""

import numpy as np
import pytest

import ranvier as rv


def drawn(update: str) -> list[float]:
    """Return what a neuron assigns to x in each of 12 steps."""
    model = rv.Model("draws", dt=1)
    model.add_population("G", 1, rv.NeuronModel("drawing", "x : 1\ny : 1", update=update)).record(
        "x", interval=1
    )
    return list(rv.run(model, 12, seed=1, threads=1).samples("x").values)


def test_a_named_stream_follows_its_ticks_and_no_other_draw() -> None:
    plain = drawn("x = rand(5, 0, 1)")
    assert len(set(plain)) == 12
    assert drawn("y = randn()\nx = rand(5, 0, 1)") == plain
    assert drawn("x = rand(5, -2, 1)")[:10] == plain[2:]
    assert drawn("x = rand(5, 3, 3)")[3:] == list(np.repeat(plain[:3], 3))
    assert set(drawn("x = rand(6, 0, 1)")).isdisjoint(plain)


@pytest.mark.parametrize("arguments", ["-1, 0, 1", "2**30, 0, 1", "0, 0.5, 1", "0, 0, 0", "y, 0, 1"])
def test_a_stream_and_its_ticks_are_whole_constants(arguments: str) -> None:
    with pytest.raises(rv.ModelError, match="whole constants"):
        drawn(f"x = rand({arguments})")
