"""What a network did: spikes, voltages and rates, as NumPy arrays and in the field's formats."""

from __future__ import annotations

import importlib
from dataclasses import dataclass, replace
from functools import cached_property
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from ranvier import _native
from ranvier._clock import Clock
from ranvier._indices import as_array, taken
from ranvier._recorded import RecordedSpikes
from ranvier._text import printable
from ranvier.errors import UsageError
from ranvier.population import Neurons, Population, bounds, locate, select, terms

if TYPE_CHECKING:
    import pandas


@dataclass(frozen=True, eq=False, repr=False)
class Events:
    """What spikes and samples share. They are ordered by time, and then by neuron.

    Attributes:
        steps: The step at whose end each happened.
        neurons: To whom, by model-wide number.
        populations: Those that were read.
        start: The events are later than this, in ms.
        stop: And no later than this. In a `Run`, it is never past what was committed.
        dt: The length of a step, in ms.
    """

    steps: NDArray[np.uint32]
    neurons: NDArray[np.uint32]
    populations: list[Population]
    start: float
    stop: float
    dt: float

    @cached_property
    def times(self) -> NDArray[np.float64]:
        """When each happened, in ms."""
        return Clock(self.dt).all_ms(self.steps)

    @cached_property
    def indices(self) -> NDArray[np.uint32]:
        """To whom, counted from 0 within the neuron's own population."""
        firsts = np.array([it.first for it in self.populations], np.uint32)
        return self.neurons - firsts[locate(self.populations, self.neurons)]

    @cached_property
    def positions(self) -> NDArray[np.float64]:
        """Where each happened: a row of x and y, and perhaps z. What a neuron does not have is NaN."""
        # If none has any, asking the first gives the error.
        placed = [it for it in self.populations if it._has_positions()] or self.populations[:1]
        of_all = {it.name: _native.positions(it._own_layout()) for it in placed}
        positions = np.full((len(self), max(it.shape[1] for it in of_all.values())), np.nan)
        owners = locate(self.populations, self.neurons)
        for owner, population in enumerate(self.populations):
            if (own := of_all.get(population.name)) is not None:
                positions[owners == owner, : own.shape[1]] = own[self.indices[owners == owner]]
        return positions

    def to_dataframe(self) -> pandas.DataFrame:
        """Return a table with the columns `time_ms`, `neuron`, `population` and `index_in_population`.

        If any of the populations has positions, it also has `x`, `y` and perhaps `z`.
        """
        pd = _optional("pandas")
        names = [it.name for it in self.populations]
        table: pandas.DataFrame = pd.DataFrame(
            {
                "time_ms": self.times,
                "neuron": self.neurons,
                "population": pd.Categorical.from_codes(locate(self.populations, self.neurons), names),
                "index_in_population": self.indices,
            }
        )
        if any(it._has_positions() for it in self.populations):
            return table.assign(**dict(zip("xyz", self.positions.T, strict=False)))
        return table

    def __len__(self) -> int:
        return len(self.steps)

    def __repr__(self) -> str:
        count = len(self.populations)
        whose = printable(self.populations[0].name) if count == 1 else f"{count} populations"
        return f"<{type(self).__name__}: {len(self):,} of {whose}, from {self.start:g} to {self.stop:g} ms>"


@dataclass(frozen=True, eq=False, repr=False)
class Spikes(Events):
    """Spikes: `times` and `neurons` hold an entry for each."""

    _recordings: tuple[RecordedSpikes, ...] = ()

    @property
    def rate(self) -> float:
        """The mean over all neurons of the populations, in Hz."""
        self._refuse_gaps()
        neuron_seconds = sum(it.size for it in self.populations) * (self.stop - self.start) / 1e3
        return len(self) / neuron_seconds if neuron_seconds else float("nan")

    def of(self, populations: Neurons) -> Spikes:
        """Return the spikes of some of its neurons, as in `spikes.of(E[:50])`."""
        own = {it.name: it for it in self.populations}
        for name in (
            it.name for it in terms(populations) if isinstance(it, Population) and it.name not in own
        ):
            raise UsageError(f'these spikes are not those of "{name}"; record it, and read it too')
        chosen = select({name: it._with(None) for name, it in own.items()}, populations)
        for at, part in enumerate(chosen):
            if not part._is_part:
                chosen[at] = own[part.name]
            elif not (own[part.name]._holds_all or np.isin(part._places, own[part.name]._places).all()):
                raise UsageError(
                    f'these spikes are of only a part of "{part.name}"; choose among its neurons'
                )
        is_chosen = np.searchsorted(np.ravel(bounds(chosen)), self.neurons, "right") % 2 == 1
        return replace(self, steps=self.steps[is_chosen], neurons=self.neurons[is_chosen], populations=chosen)

    def counts(self) -> NDArray[np.int64]:
        """Return how many spikes each neuron of the populations has, in the order of `trains`."""
        starts, stops = self._stretches(np.sort(self.neurons))
        return (stops - starts).astype(np.int64)

    def trains(self) -> list[NDArray[np.float64]]:
        """Return the spike times of each neuron of the populations, silent ones included.

        Populations come in the model's order, and the neurons of a part in the order of your indices.
        """
        order = np.argsort(self.neurons, kind="stable")
        times, (starts, stops) = self.times[order], self._stretches(self.neurons[order])
        return [times[start:stop] for start, stop in zip(starts, stops, strict=True)]

    def _refuse_gaps(self) -> None:
        """A time in which a neuron was not recorded must not pass for silence."""
        if not all(recorded.has(it) for recorded in self._recordings for it in self.populations):
            fix = "read a time in which they were, or use the run's `rates`"
            raise UsageError(f"these neurons were not recorded all the time; {fix}")

    def _stretches(self, ascending: NDArray[np.uint32]) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        """Return where the spikes of each neuron begin and end among these neurons of all spikes."""
        self._refuse_gaps()
        numbers = (as_array(taken(it._everyone, it._places)) for it in self.populations)
        everyone = np.concatenate([np.empty(0, np.intp), *numbers]).astype(np.uint32)
        return np.searchsorted(ascending, everyone), np.searchsorted(ascending, everyone, "right")

    def to_neo(self) -> list[Any]:
        """Return a `neo.SpikeTrain` for each neuron, as Elephant takes them.

        Each is annotated with its `population`, `neuron` and `index_in_population`.
        Elephant's bins leave out their later edge, so they drop a spike at exactly `stop`, with a warning.
        """
        neo, ms = _optional("neo"), _optional("quantities").ms
        span = {"t_start": self.start * ms, "t_stop": self.stop * ms}
        labels = (
            {"population": it.name, "neuron": neuron, "index_in_population": neuron - it.first}
            for it in self.populations
            for neuron in it.neurons
        )
        pairs = zip(self.trains(), labels, strict=True)
        return [neo.SpikeTrain(train, units=ms, **span, **label) for train, label in pairs]


@dataclass(frozen=True, eq=False, repr=False)
class Samples(Events):
    """Committed samples of one recorded variable.

    Attributes:
        values: The value of each.
        variable: Its name.
        unit: Such as `nS`. It is empty for a pure number.
    """

    values: NDArray[np.float64]
    variable: str = "V_m"
    unit: str = "mV"

    def traces(self) -> dict[int, tuple[NDArray[np.float64], NDArray[np.float64]]]:
        """Return the times and values of each neuron that was recorded, by its model-wide number."""
        order = np.argsort(self.neurons, kind="stable")
        neurons, firsts = np.unique(self.neurons[order], return_index=True)
        pairs = zip(neurons.tolist(), np.split(order, firsts)[1:], strict=True)
        return {neuron: (self.times[own], self.values[own]) for neuron, own in pairs}

    def to_dataframe(self) -> pandas.DataFrame:
        """Return the table that spikes give, with a column that is named after the variable as well.

        If that name is taken, as `x` is for neurons with positions, the column is called `value`.
        """
        table = super().to_dataframe()
        table["value" if self.variable in table else self.variable] = self.values
        return table


@dataclass(frozen=True, eq=False, repr=False)
class Voltages(Samples):
    """Committed samples of the membrane potential."""

    @property
    def V_m(self) -> NDArray[np.float64]:
        """The value of each, in mV."""
        return self.values


@dataclass(frozen=True, eq=False)
class Rates:
    """Mean firing rates over time.

    Attributes:
        names: Of the populations or areas.
        edges: Of the bins, in ms. A bin includes its later edge.
        hz: By `[name, bin]`.
    """

    names: list[str]
    edges: NDArray[np.float64]
    hz: NDArray[np.float64]

    def to_dataframe(self) -> pandas.DataFrame:
        """Return a table with a column for each name, and a row for each bin's end."""
        pd = _optional("pandas")
        table: pandas.DataFrame = pd.DataFrame(
            self.hz.T, pd.Index(self.edges[1:], name="time_ms"), self.names
        )
        return table


def _optional(package: str) -> Any:
    try:
        return importlib.import_module(package)
    except ModuleNotFoundError as error:
        raise ModuleNotFoundError(f"this needs {package}: pip install {package}", name=package) from error
