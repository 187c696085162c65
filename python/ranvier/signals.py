"""Signals of whole populations, and the BOLD signal that follows from them."""

from __future__ import annotations

from dataclasses import dataclass, replace
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from ranvier import _native
from ranvier._arguments import expect, number
from ranvier._units import plain
from ranvier.activity import Rates
from ranvier.errors import UnknownNameError, UsageError
from ranvier.population import Population, name_of

if TYPE_CHECKING:
    import pandas


class _NoRowError(UnknownNameError, KeyError):
    """A signal lacks a population, as a dictionary may lack a key."""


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

    def __getitem__(self, population: str | Population) -> NDArray[np.float64]:
        expect("the population", population, str | Population, "one or its name, or index `values`")
        if isinstance(population, Population) and population._is_part:
            raise UsageError("a signal is read of whole populations; a part is chosen when it is recorded")
        if (name := name_of(population)) not in self.populations:
            raise _NoRowError(
                f'"{name}" has no row in this signal; choose from {", ".join(self.populations)}'
            )
        row: NDArray[np.float64] = self.values[self.populations.index(name)]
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
        rest = None if baseline is None else number("baseline", plain(baseline, self.unit or "1"))
        gain = number("gain", gain)
        rows = zip(self.populations, np.asarray(self.values, float), strict=True)
        percent, joined = zip(*(_native.bold(*row, self._bin_ms, rest, gain) for row in rows), strict=True)
        return replace(self, name="BOLD", edges=self.edges[:: joined[0]], values=np.stack(percent), unit="%")

    @property
    def _bin_ms(self) -> float:
        """Any length will do if there are no bins."""
        return round(float(self.edges[1] - self.edges[0]), 9) if len(self.times) else 1.0
