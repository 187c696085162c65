"""Which events of a `bernoulli_synapse` fail, when one stream is changed."""

import tarfile
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from stored import says

import ranvier as rv

from .old_failures import failing


def who_fires(rule: Any, allow_multapses: bool = True, **streams: int) -> list[int]:
    model, stream = rv.Model(), {"pairs": 7, "weight": 1, "delay": 1, "p_transmit": 1} | streams
    source, cells = model.add_spike_source("S", [[1]]), model.add_population("E", 100, "iaf_psc_delta")
    model.connect(
        source,
        cells,
        rule,
        weight=rv.Uniform(20, 30),
        delay=rv.Uniform(1, 2),
        synapse_model="bernoulli_synapse",
        params={"p_transmit": 0.5},
    )
    model.set("projections.0.stream", stream)
    if not allow_multapses:
        model.set("projections.0.allow_multapses", False)
    return sorted(set(rv.run(model, duration=10, progress=False, threads=1).spikes().neurons.tolist()))


@pytest.mark.parametrize("allow_multapses", [False, True])
@pytest.mark.parametrize(
    "rule", [rv.AllToAll(), rv.PairwiseBernoulli(0.8), rv.FixedIndegree(1), rv.FixedOutdegree(100)]
)
def test_failures_follow_only_their_own_stream(rule: Any, allow_multapses: bool) -> None:
    fired = partial(who_fires, rule, allow_multapses)
    first = fired()
    assert 25 < len(first) < 70
    assert fired(weight=2) == fired(delay=2) == first != fired(p_transmit=2)


def test_a_run_of_numerics_9_keeps_its_failures_when_it_is_computed_again_and_in_all_its_forks() -> None:
    with tarfile.open(Path(__file__).with_name("old_failures.tar.gz")) as archive:
        archive.extractall(filter="data")

    def late_spikes(store: str, **fork: Any) -> list[int]:
        run = rv.run(failing(), store, 40, threads=1, progress=False, **fork)
        return list(run.spikes("E", start=20).neurons)

    expected = list(rv.open("old").spikes("E", start=20).neurons)
    with says("numerics version 9"):
        assert late_spikes("fork", start_from="old@10") == expected
    assert late_spikes("second", start_from="fork@20") == expected != late_spikes("new")
