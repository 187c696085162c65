"""A script is a function that takes the module `nest`, and returns what is to be compared."""

from collections.abc import Callable
from typing import Any, TypeAlias

import numpy as np
from scipy import stats

Script: TypeAlias = Callable[[Any], Any]
Both: TypeAlias = Callable[[Script], tuple[Any, Any]]
"""Gives what a script returns with Ranvier, and what with NEST."""

WITHOUT_SPIKES = {"wilson_cowan", "gap_junction", "graded_synapse", "rate_connection"}
"""The library's models that make no use of spikes. `test_coupling.py` has those that NEST has too."""
WITHOUT_SPIKES |= {f"{it}_rate_ipn" for it in ("lin", "tanh", "sigmoid", "threshold_lin")}


def assert_same(ours: Any, theirs: Any, place: str = "", within: float = 1e-9) -> None:
    if isinstance(theirs, dict):
        assert ours.keys() == theirs.keys(), place
        for key in theirs:
            assert_same(ours[key], theirs[key], f"{place}.{key}", within)
    elif isinstance(theirs, list | tuple):
        assert (type(ours), len(ours)) == (type(theirs), len(theirs)), place
        if all(isinstance(it, int | float) for it in theirs):
            return assert_same(np.array(ours), np.array(theirs), place, within)
        for at, pair in enumerate(zip(ours, theirs, strict=True)):
            assert_same(*pair, f"{place}[{at}]", within)
    elif isinstance(theirs, str | None):
        assert ours == theirs, place
    else:
        assert np.shape(ours) == np.shape(theirs), place
        np.testing.assert_allclose(ours, theirs, rtol=within, atol=within, err_msg=place)
    return None


def assert_same_law(ours: Any, theirs: Any) -> None:
    """Each holds arrays of independent draws."""
    for at, pair in enumerate(zip(ours, theirs, strict=True)):
        a, b = (np.round(np.asarray(it, float), 4) for it in pair)
        assert min(len(a), len(b)) >= 100, at
        assert stats.ks_2samp(a, b, method="asymp").pvalue > 1e-6, at
        assert abs(a.mean() - b.mean()) <= 5 * np.hypot(stats.sem(a), stats.sem(b)) + 1e-9, at


def in_order(events: dict[str, Any]) -> dict[str, Any]:
    order = np.lexsort([events[it] for it in ("targets", "senders", "times") if it in events])
    return {name: np.asarray(it)[order] for name, it in events.items() if name != "ports"}


def synapses(connections: Any, *more: str) -> Any:
    """Return a row for each connection, in an order that does not depend on the simulator."""
    rows = np.column_stack(list(connections.get(["source", "target", "delay", "weight", *more]).values()))
    return rows[np.lexsort(rows.round(9).T[::-1])]


def watch(nest: Any, cells: Any, **params: Any) -> Callable[[], Any]:
    """Record all spikes and voltages, and return what reads them."""
    recorder = nest.Create("spike_recorder")
    meter = nest.Create("voltmeter", params={"interval": nest.resolution, **params})
    nest.Connect(cells, recorder)
    nest.Connect(meter, cells)
    return lambda: [in_order(recorder.events), meter.events]


def recorded(nest: Any, senders: Any, **params: Any) -> Callable[[], Any]:
    """Record their spikes, and return what reads them."""
    nest.Connect(senders, recorder := nest.Create("spike_recorder", params=params or None))
    return lambda: in_order(recorder.events)


def counters(nest: Any, size: int = 1) -> Any:
    """Create neurons whose V_m is the sum of all their input."""
    return nest.Create("iaf_psc_delta", size, {"V_th": 1e9, "tau_m": 1e7, "E_L": 0.0, "V_m": 0.0, "C_m": 1.0})
