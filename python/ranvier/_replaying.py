"""Computing some neurons of a run again from its committed spikes."""

from __future__ import annotations

from ranvier import _native
from ranvier._arguments import expect_name
from ranvier._inputs import check_projection
from ranvier._opened import OpenedRun
from ranvier.activity import Samples
from ranvier.population import Selection, bounds, select
from ranvier.weights import WeightTraces


class ReplayableRun(OpenedRun):
    """The part of a `Run` that shows what was not recorded."""

    def replay(
        self,
        neurons: Selection,
        variable: str = "V_m",
        start: float | None = None,
        stop: float | None = None,
        *,
        interval: float | None = None,
    ) -> Samples:
        """Return what a recording of any variable would have held, bit for bit.

        Only these neurons are computed again, from the nearest kept state or else from the run's start. The
        spikes of their sources must have been recorded from there on. It raises `DamagedStoreError` if the
        neurons do not fire their committed spikes.

        Args:
            neurons: Whose.
            variable: Any that `record` takes.
            start: Only samples later than this.
            stop: Only those no later than this.
            interval: The time between two samples. The default is one step.
        """
        expect_name("variable", variable)
        replay, span = self._replay(neurons, start, stop, interval)
        steps, ids, values, unit = replay.samples(variable)
        self._warn_of_states(are_stored=False)
        return Samples(steps, ids, select(self.populations, neurons), *span, self.dt, values, variable, unit)

    def replay_weights(
        self,
        source: Selection,
        target: Selection,
        start: float | None = None,
        stop: float | None = None,
        *,
        interval: float | None = None,
        projection: int | None = None,
        variable: str = "w",
    ) -> WeightTraces:
        """The same for the weights of synapses that learn or are listed. Choose them as for `weights`.

        Without an `interval`, there is one sample, at `stop`.
        """
        check_projection(projection)
        expect_name("variable", variable)
        replay, _ = self._replay(target, start, stop, interval)
        steps, sources, targets, weights = replay.weights(
            bounds(select(self.populations, source)), projection, variable
        )
        self._warn_of_states(are_stored=False)
        times = self._clock.all_ms(steps)
        return WeightTraces(times, sources, targets, weights.reshape(len(steps), len(sources)))

    def _replay(
        self, neurons: Selection, start: float | None, stop: float | None, interval: float | None
    ) -> tuple[_native.Replay, tuple[float, float]]:
        after, through = self._span(start, stop)
        interval = None if interval is None else self._clock.time(interval, "interval")
        replay = _native.Replay(
            self._log, bounds(select(self.populations, neurons)), after, through, interval
        )
        return replay, (self._clock.ms(after), self._clock.ms(through))
