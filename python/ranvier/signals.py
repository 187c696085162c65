"""Signals of whole populations, and the LFP and the BOLD signal that follow from them."""

from __future__ import annotations

import math
from dataclasses import dataclass, replace
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from ranvier._units import plain
from ranvier.activity import Rates
from ranvier.errors import UsageError

if TYPE_CHECKING:
    import pandas

# The balloon model of Friston, Harrison and Penny (2003). Its times are in seconds.
SIGNAL_DECAY, FLOW_FEEDBACK, TRANSIT_S = 0.65, 0.41, 0.98
GRUBB_EXPONENT, RESTING_EXTRACTION, RESTING_VOLUME = 0.32, 0.34, 0.02
BALLOON_STEP_MS = 20.0


@dataclass(frozen=True, eq=False)
class BinnedSignal:
    """A signal of some populations over time.

    Attributes:
        name: As in the populations' `record`.
        populations: Their names.
        edges: Of the bins, in ms. A bin includes its later edge.
        values: By `[population, bin]`. `signal["E"]` is one population's row.
        unit: Empty for a count, and for an expression that is more than one variable.
    """

    name: str
    populations: list[str]
    edges: NDArray[np.float64]
    values: NDArray[np.float64]
    unit: str

    def __getitem__(self, population: str) -> NDArray[np.float64]:
        if population not in self.populations:
            raise KeyError(f"{population!r} is none of {self.populations}")
        row: NDArray[np.float64] = self.values[self.populations.index(population)]
        return row

    @property
    def times(self) -> NDArray[np.float64]:
        """The end of each bin, in ms."""
        return self.edges[1:]

    def to_dataframe(self) -> pandas.DataFrame:
        """Return a table with a column for each population, and a row for each bin's end."""
        return Rates(self.populations, self.edges, self.values).to_dataframe()

    def bold(self, *, baseline: float | None = None, gain: float = 0.2) -> BinnedSignal:
        """Return the BOLD signal in percent, by the balloon model of Friston, Harrison and Penny (2003).

        The model begins at rest, and its input is `gain * (value / baseline - 1)`. Short bins are
        joined to about 20 ms, and the result is that at the end of each.

        Args:
            baseline: The value at rest. The default is each population's mean.
            gain: With the default, twice the baseline raises the blood flow by about a half.
        """
        if not self.values.size or np.isnan(self.values).any():
            raise UsageError(f'the signal "{self.name}" is empty or has NaN; choose another span of time')
        rest = (
            self.values.mean(axis=1, keepdims=True) if baseline is None else plain(baseline, self.unit or "1")
        )
        if not np.all(rest):
            raise UsageError(f'a baseline of "{self.name}" is 0; give another `baseline`')
        bin_ms = float(self.edges[1] - self.edges[0])
        joined = max(1, round(BALLOON_STEP_MS / bin_ms))
        edges = self.edges[::joined]
        whole = self.values[:, : (len(edges) - 1) * joined].reshape(len(self.populations), -1, joined)
        percent = 100 * _balloon(gain * (whole.mean(axis=2) / rest - 1), joined * bin_ms)
        return replace(self, name="BOLD", edges=edges, values=percent, unit="%")


def lfp_of(
    excitatory: BinnedSignal, inhibitory: BinnedSignal, delay_ms: float, weight: float
) -> BinnedSignal:
    """Return the weighted sum of the sizes of two currents, the first of which is delayed."""
    if excitatory.populations != inhibitory.populations or not np.array_equal(
        excitatory.edges, inhibitory.edges
    ):
        raise UsageError("lfp_ex and lfp_in differ in their populations or bins; use `record_lfp`")
    edges, count = inhibitory.edges, len(inhibitory.times)
    bins = delay_ms / (edges[1] - edges[0]) if count else 0.0
    if not (bins >= 0 and abs(bins - np.rint(bins)) < 1e-6):
        raise UsageError(f"a delay of {delay_ms:g} ms is no whole number of bins; give another `delay`")
    lag = min(round(bins), count)
    values = excitatory.values[:, : count - lag] + weight * inhibitory.values[:, lag:]
    return BinnedSignal("LFP", inhibitory.populations, edges[lag:], values, "pA")


def _balloon(inputs: NDArray[np.float64], bin_ms: float) -> NDArray[np.float64]:
    """Return the relative change of the BOLD signal, by the classic Runge-Kutta method."""
    substeps = math.ceil(bin_ms / (2 * BALLOON_STEP_MS))
    h, state = bin_ms / 1000 / substeps, np.outer([0.0, 1.0, 1.0, 1.0], np.ones(len(inputs)))
    volume, deoxygenated = np.empty_like(inputs), np.empty_like(inputs)
    for nth, now in enumerate(inputs.T):
        for _ in range(substeps):
            first = _slopes(state, now)
            second = _slopes(state + h / 2 * first, now)
            third = _slopes(state + h / 2 * second, now)
            state = state + h / 6 * (first + 2 * second + 2 * third + _slopes(state + h * third, now))
        volume[:, nth], deoxygenated[:, nth] = state[2:]
    return RESTING_VOLUME * (
        7 * RESTING_EXTRACTION * (1 - deoxygenated)
        + 2 * (1 - deoxygenated / volume)
        + (2 * RESTING_EXTRACTION - 0.2) * (1 - volume)
    )


def _slopes(state: NDArray[np.float64], inputs: NDArray[np.float64]) -> NDArray[np.float64]:
    signal, flow, volume, deoxygenated = state
    if not (flow.min() > 0 and volume.min() > 0):
        raise UsageError("the blood flow leaves the balloon model's range; give a smaller `gain`")
    outflow = volume ** (1 / GRUBB_EXPONENT)
    extraction = (1 - (1 - RESTING_EXTRACTION) ** (1 / flow)) / RESTING_EXTRACTION
    return np.array(
        [
            inputs - SIGNAL_DECAY * signal - FLOW_FEEDBACK * (flow - 1),
            signal,
            (flow - outflow) / TRANSIT_S,
            (flow * extraction - outflow * deoxygenated / volume) / TRANSIT_S,
        ]
    )
