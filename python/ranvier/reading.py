"""A run's store, finished or live. Only committed windows can be seen, and always in order."""

from __future__ import annotations

import contextlib
import copy
import json
import os
import sys
import time
import warnings
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from functools import cached_property
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, Literal, Self

import numpy as np
from numpy.typing import NDArray

from ranvier import _command, _native
from ranvier._clock import Clock
from ranvier._lists import point_to_store
from ranvier._recorded import Recording, Trace
from ranvier._saving import save_copy
from ranvier._table import Table
from ranvier._temporary import TemporaryStore
from ranvier._tree import parse
from ranvier._units import plain
from ranvier.activity import Rates, Samples, Spikes, Voltages
from ranvier.errors import DamagedStoreError, NoRunError, StoreError, StoreUnavailableError, UsageError
from ranvier.history import Epoch, Timing, Window
from ranvier.model import Model, Synapses
from ranvier.population import Population, Selection, bounds, hold_any, locate, name_of, select, terms
from ranvier.report import Report
from ranvier.statistics import Statistics
from ranvier.weights import WeightHistograms, WeightTraces

POLL_S = 0.05
# Their correlations take 6.4 GB.
MOST_CORRELATED = 20_000


class Run:
    """The results in a store. Each call sees all that is committed by then.

    One that a launch returned ends with that launch, even if the store goes further, and `at` gives any other
    time. If another run replaces it in the store, it goes on showing the retired one.

    Times are in ms. A range includes `stop` and leaves out `start`, so neighbouring ranges share no spike.

    Attributes:
        store: Its directory or URL.
        seed: With the model and the trial, this decides every spike.
        trial: Which repetition of the network it is. Trials differ in drives, sources and noise.
        version: The release of Ranvier that began it.
        dt: The length of a step.
        start: The time at which it began: 0, unless it has a parent.
        parent: The store of the run that it started from, if any.
        populations: By name, in the order of their neurons.
        summary: What `ranvier run --json` printed, if this process launched it. Its spikes, digest and rates
            are those of these results, or `None` if they end within a window of a longer run.
    """

    def __init__(self, store: str | os.PathLike[str], run: str | None = None) -> None:
        self.store = _command.location(store)
        self._log = _native.Log(self.store, run)
        origin = self._log.origin()
        self.seed: int = origin["seed"]
        self.trial: int = origin["trial"]
        self.version: str = origin["version"]
        self.dt: float = origin["dt_ms"]
        self._clock, self._first = Clock(self.dt), origin["start"]
        self.start = self._clock.ms(self._first)
        self.parent: str | None = origin["parent"]
        self.populations = {
            it["name"]: Population(
                it["name"], range(it["neurons"]["start"], it["neurons"]["end"]), _layout=layout
            )
            for it, layout in zip(origin["populations"], self._log.layouts(), strict=True)
        }
        self._numerics: int = origin["numerics"]
        self._known_recording: Recording | None = None
        self.summary: dict[str, Any] = {}
        self._temporary = TemporaryStore.holding(self.store)
        # The time at which these results end, in ms, if that is not wherever the store has come to.
        self._end: float | None = None

    def at(self, time: float) -> Run:
        """Return the same run as it was at a committed time, to read it or to give it as `start_from`.

        If the state of that time was not kept, a fork or `weights` computes it again.
        """
        end = self._clock.end_of(self._clock.time(time))
        if not self.start <= end <= self.committed:
            raise UsageError(
                f"the run has the times from {self.start:g} to {self.committed:g} ms, and not {end:g} ms; "
                "give one of those"
            )
        earlier = copy.copy(self)._ending_at(end)
        earlier.summary = {}
        return earlier

    @property
    def model(self) -> Model:
        """A copy of the latest model, overrides included. It reads its connection lists from the store.

        Variables that were set between two stages are no part of it, so a new run does not set them again.
        """
        self._log.refresh()
        return self._model(self._log.model(self._step_limit))

    def models(self) -> dict[float, Model]:
        """Return the first model and each changed one, by the time from which it held.

        Of the changes between calls of `Simulation.advance`, it gives only the model that they end with.
        """
        self._log.refresh()
        return {self._clock.ms(step): self._model(text) for step, text in self._log.models(self._step_limit)}

    def _model(self, text: str) -> Model:
        # It is not checked again, since this release may refuse to run what an older one ran.
        model = Model()._adopt(point_to_store(parse(text), self.store))
        model._lists_store = self._temporary if model._lists else None
        model._other_wiring, model._tree_of_run = self._log.other_wiring(), model._tree
        model._seed, model._numerics = self.seed, self._numerics
        return model

    @property
    def recorded(self) -> list[str]:
        """The names of the populations whose spikes are kept: of some neurons or all, and at some time."""
        return self._recording.spikes.names

    @property
    def variables(self) -> dict[str, list[int]]:
        """For each recorded variable, the neurons of which it is kept, by their model-wide numbers."""
        variables: dict[str, list[int]] = {}
        for variable, _, neurons in self._recording.traces[0]:
            variables.setdefault(variable, []).extend(neurons)
        return variables

    @property
    def traced(self) -> list[int]:
        """The neurons whose voltage is kept, by their model-wide numbers."""
        return _neurons_of(self._recording.traces[1])

    @property
    def committed(self) -> float:
        """The time through which all is saved."""
        return self._clock.ms(self._log.refresh())

    @property
    def finished(self) -> bool:
        """Whether the end that the last launch asked for is committed, and no longer launch is to go on."""
        return self._log.is_finished()

    @property
    def digest(self) -> str:
        """A fingerprint of all spikes. Equal runs have equal digests, however they were computed."""
        return self._log.digest(self._last_step())

    @property
    def note(self) -> str | None:
        """What a person has written about the run. Assign to it to replace it."""
        note: str | None = self.status()["note"]
        return note

    @note.setter
    def note(self, text: str | None) -> None:
        self._call("note", ["--", self.store, text or ""])

    @property
    def launches(self) -> list[dict[str, Any]]:
        """The `user`, `host`, `command`, `directory` and `git` commit of each launch, in order."""
        return list(self.status()["launches"])

    def status(self) -> dict[str, Any]:
        """Return what `ranvier status --json` prints: `state`, `rates_hz`, `waiting_for_rank` and more."""
        return self._log.status()

    def spikes(
        self, populations: Selection = None, start: float | None = None, stop: float | None = None
    ) -> Spikes:
        """Read spikes. Only these populations' parts of these windows are fetched.

        Args:
            populations: Whose. The default is all that were recorded. Where only a part of a population was
                recorded, the population stands for that part.
            start: Only those later than this.
            stop: Only those no later than this.
        """
        after, through = self._span(start, stop)
        chosen = self._with_spikes(populations, after, through)
        # The span begins and ends with the recording.
        changes = self._recording.changes(chosen, after, through)
        if changes and not changes[0][1]:
            after = changes.pop(0)[0]
        if changes and not changes[-1][2]:
            through = changes.pop()[0]
        return self._spikes(chosen, after, through)

    def voltages(
        self, populations: Selection = None, start: float | None = None, stop: float | None = None
    ) -> Voltages:
        """Read the recorded membrane potential: `V_m`, or what your own equations call it, such as `v`.

        It is an error to ask for a population, an area or a pattern in which no neuron was traced.
        """
        return Voltages(**vars(self._samples(None, populations, start, stop)))

    def samples(
        self,
        variable: str,
        populations: Selection = None,
        start: float | None = None,
        stop: float | None = None,
    ) -> Samples:
        """Read a variable that the model asked for with `record`, as `voltages` reads `V_m`."""
        return self._samples(variable, populations, start, stop)

    def rates(
        self,
        populations: Selection = None,
        start: float | None = None,
        stop: float | None = None,
        *,
        bin: float | None = None,
        by: Literal["population", "area"] = "population",
    ) -> Rates:
        """Return mean rates over time.

        Args:
            populations: Whose.
            start: From when.
            stop: Until when.
            bin: The bins' length, rounded to the grid. The default is the windows, cut to the range.
                Whole windows are counted already, so no spike of theirs is read, and none need have
                been recorded. With a `bin`, populations that were not are left out with a warning.
            by: Whether the populations of an area are taken together. With a `bin`, the recorded part of
                each stands for all of it.
        """
        if by not in ("population", "area"):
            raise UsageError(_native.suggest("grouping", by, ["population", "area"]))
        meant = counted = select(self.populations, populations)
        if bin is None:
            edges, counts = self._count_windows(counted, *self._span(start, stop))
        else:
            after, through = self._span(start, stop)
            recorded = self._recording.spikes_in(after, through).names
            if populations is None:
                # An area is taken whole or not at all.
                areas = {self.populations[name].area for name in recorded if by == "area"}
                meant = [it for it in meant if it.name in recorded or it.area in areas]
                if left_out := [
                    it.name for it in counted if it.name not in recorded and it.area not in areas
                ]:
                    warnings.warn(
                        f"no binned rates of {', '.join(left_out)}, whose spikes were not recorded; "
                        "leave out `bin` to get them by window, or name the populations that you want",
                        stacklevel=2,
                    )
            counted = self._with_all_spikes(meant, after, through)
            edges, counts = self._count_spikes(counted, after, through, plain(bin, "ms"))
        labels = [it.area if by == "area" else it.name for it in meant]
        names = list(dict.fromkeys(labels))
        members = np.equal.outer(names, labels).astype(np.float64)
        sizes, counted_sizes = (np.array([it.size for it in each], np.float64) for each in (meant, counted))
        spikes, edges_ms = (
            members * (sizes / np.maximum(counted_sizes, 1)) @ counts,
            self._clock.all_ms(edges),
        )
        # An empty part has no rate.
        with np.errstate(invalid="ignore"):
            return Rates(names, edges_ms, spikes / np.outer(members @ sizes, np.diff(edges_ms) / 1e3))

    def statistics(
        self,
        populations: Selection = None,
        start: float | None = None,
        stop: float | None = None,
        *,
        fano_bin: float = 100,
        correlation_bin: float = 2,
        correlation_sample: int = 2000,
        spectrum_bin: float = 1,
        spectrum_segment: float = 500,
    ) -> Statistics:
        """Find rates by neuron, CVs, Fano factors, correlations and spectra, without holding the spikes.

        Times are in ms, and are rounded to the grid. What is left after the last whole bin is in no bin.

        Args:
            populations: Whose. The default is all that were recorded.
            start: Only spikes later than this, which leaves out a transient.
            stop: Only those no later than this.
            fano_bin: The Fano factor is that of a neuron's counts in bins of this length.
            correlation_bin: Correlations are those of counts in bins of this length.
            correlation_sample: They are found among at most so many neurons, which the populations share
                equally. Each pair takes 16 bytes.
            spectrum_bin: A spectrum is that of a population's rate in bins of this length.
            spectrum_segment: It is averaged over segments of this length, so its resolution is the inverse.
        """
        after, through = self._span(start, stop)
        chosen = self._with_all_spikes(populations, after, through)
        if after == through:
            raise UsageError(
                f"nothing is committed in that span; the run has come to {self._end_time():g} ms"
            )
        lengths = {
            "fano_bin": fano_bin,
            "correlation_bin": correlation_bin,
            "spectrum_bin": spectrum_bin,
            "spectrum_segment": spectrum_segment,
        }
        lengths = {name: plain(length, "ms") for name, length in lengths.items()}
        for name, length in lengths.items():
            if not length > 0:
                raise UsageError(f"{name}={length} holds no time; give a length in ms above 0")
        if not 0 <= correlation_sample <= MOST_CORRELATED:
            raise UsageError(f"correlation_sample={correlation_sample}; give from 0 to {MOST_CORRELATED:,}")
        binning = {f"{name}_ms": float(length) for name, length in lengths.items()}
        binning["correlation_sample"] = int(correlation_sample)

        found = self._log.statistics(after, through, [bounds([it]) for it in chosen], binning)
        found["means"] = Table({"population": it.name, **found["means"][at]} for at, it in enumerate(chosen))
        found["correlations"] = found["correlations"].reshape([len(found["sampled"])] * 2)
        found["power"] = found["power"].reshape(len(chosen), len(found["frequencies"]))
        return Statistics(chosen, self._clock.ms(after), self._clock.ms(through), **found)

    def weights(
        self, source: Selection = None, target: Selection = None, *, projection: int | None = None
    ) -> Synapses:
        """Read the plastic synapses with their weights at the end of these results. Each takes 24 bytes.

        They are ordered by projection, target, source and delay.

        Args:
            source: Only those from these neurons.
            target: Only those onto these. Only their state is fetched.
            projection: Only those of the projection at this place in the model, from 0.
        """
        if not all(bounds(select(self.populations, it)) for it in (source, target)):
            return Synapses(*np.empty((2, 0), np.uint32), *np.empty((2, 0)))
        if not self._is_passed():
            synapses = Synapses(*self._weights(source, target, projection).synapses())
            # The store may have gone further meanwhile, and would then have given later weights.
            if not self._is_passed():
                return synapses
        return self._last_state.weights(source, target, projection=projection)

    def weight_traces(
        self, source: Selection = None, target: Selection = None, *, projection: int | None = None
    ) -> WeightTraces:
        """Read what one projection's `record={"weights": ...}` has kept. Choose it as for `weights`."""
        (sources, targets, *_), steps, weights = self._weights(source, target, projection).traces(
            *self._span(None, None)
        )
        times = self._clock.all_ms(steps)
        return WeightTraces(times, sources, targets, weights.reshape(len(steps), len(sources)))

    def weight_histograms(
        self, source: Selection = None, target: Selection = None, *, projection: int | None = None
    ) -> WeightHistograms:
        """Read what one projection's `record={"histogram": ...}` has kept, for all its targets or some."""
        edges, steps, counts = self._weights(source, target, projection).histograms(*self._span(None, None))
        return WeightHistograms(self._clock.all_ms(steps), edges, counts.reshape(len(steps), len(edges) - 1))

    def export_weights(self, path: str | os.PathLike[str], *, projection: int | None = None) -> None:
        """Write what `weights` gives as a Parquet table, at any size."""
        if self._is_passed():
            return self._last_state.export_weights(path, projection=projection)
        options = {"out": _command.location(path), "projection": projection, "no_later_than": self._end}
        return self._call("weights", [self.store, *_command.flags(options)])

    def follow(
        self,
        populations: Selection = None,
        start: float | None = None,
        *,
        until: Callable[[], bool] | None = None,
    ) -> Iterator[Spikes]:
        """Yield the spikes of each window, and wait for more until the run is finished.

        It sits out crashes, relaunches and a store that is away, and gives each spike once.

        Args:
            populations: Whose.
            start: Only those later than this.
            until: Asked now and then, in the place of whether the run is finished.
        """
        chosen = self._with_spikes(populations, 0, self._last_step())
        after, _ = self._clock.span(start, None, self._first, self._step_limit)
        while True:
            with contextlib.suppress(StoreUnavailableError):
                # Asking first means that no window can slip in between the last look and the end.
                over = until() if until else self._end is not None or self._log.is_over()
                last = self._last_step()
                for window in self._log.windows(after, last) if after < last else ():
                    yield self._spikes(chosen, after, through := min(window["end"], last))
                    after = through
                if over:
                    return
            time.sleep(POLL_S)

    def epochs(self) -> list[Epoch]:
        """Return the run's history: its launches, recoveries and new plans."""
        last, ms = self._last_step(), self._clock.ms
        records = [it for it in self._log.epochs() if it["start"] < self._step_limit]
        ends = [*(it["start"] for it in records), last][1:]
        return [
            Epoch(
                number=it["number"],
                start=ms(it["start"]),
                stop=ms(end),
                ranks=it["ranks"],
                hosts=it["hosts"],
                reason=it["reason"],
                began=_when(it),
                working_machines=it["working_machines"],
                working_ranks=it["working_ranks"],
                standing_by=it["standing_by"],
            )
            for it, end in zip(records, ends, strict=True)
        ]

    def windows(self) -> list[Window]:
        """Return all that were committed. If these results end within one, so does the last."""
        last, ms = self._last_step(), self._clock.ms
        records = self._log.windows(0, last)
        if records and (cut := records[-1])["end"] > last:
            if not all(map(self._recording.spikes_in(cut["start"], last).has_all_of, self.populations)):
                raise UsageError(
                    f"these results end within a window, at {ms(last):g} ms, and not all of its spikes were "
                    "recorded; use `ranvier.open` for the whole windows of the store"
                )
            counts = self._count_windows(list(self.populations.values()), cut["start"], last)[1][:, 0]
            records[-1] = {**cut, "end": last, "counts": counts}
        return [
            Window(ms(it["start"]), ms(it["end"]), it["epoch"], _when(it), np.array(it["counts"], np.int64))
            for it in records
        ]

    def timing(self, epoch: int | None = None) -> Timing:
        """Return where each rank's time went in this epoch, or in the one that came farthest."""
        fruitful = {it.number: it for it in self.epochs() if it.stop > it.start}
        if epoch is None and fruitful:
            epoch = max(reversed(fruitful.values()), key=lambda it: it.stop - it.start).number
        if epoch is None or epoch not in fruitful:
            raise UsageError(f"there is no timing for that; the epochs with a commit are {list(fruitful)}")
        return Timing(fruitful[epoch], **{name: np.array(s) for name, s in self._log.phases(epoch).items()})

    # `repair` is off because it writes and simulates, for a time that was not measured. Turn it on to save a
    # run in which this has found damage (journal/commit-log.md).
    def verify(self, *, repair: bool = False) -> None:
        """Raise `DamagedStoreError` unless every committed part is sound, or was recomputed."""
        self._call("verify", [self.store, *_command.flags({"repair": repair})], DamagedStoreError)

    def export(
        self,
        path: str | os.PathLike[str],
        populations: Selection = None,
        start: float | None = None,
        stop: float | None = None,
        *,
        variable: str | None = None,
    ) -> None:
        """Write the results as SONATA (`.h5`), NWB (`.nwb`) or Parquet (`.parquet`), at any size.

        NWB holds the recorded variables too. A Parquet table holds the spikes, or else one `variable`.
        """
        self._write("export", path, populations, stop, {"from": start, "variable": variable})

    def report(
        self,
        path: str | os.PathLike[str] | None = None,
        populations: Selection = None,
        start: float | None = None,
        stop: float | None = None,
    ) -> Report:
        """Draw the run on one HTML page, which a notebook shows inline. With a `path`, write it there too."""
        with TemporaryDirectory(prefix="ranvier-") as folder:
            file = Path(folder, "report.html") if path is None else Path(path).expanduser()
            self._write("report", file, populations, stop, {"from": start})
            return Report(file.read_text(encoding="utf-8"))

    def save(self, path: str | os.PathLike[str]) -> Run:
        """Copy the run to a new directory, and return it there. That keeps a temporary run.

        The copy has all that the store has of this run. Files of your own that lie there are not copied.
        """
        if "://" in self.store or "://" in os.fspath(path):
            raise UsageError("`save` copies between directories; for S3, use a tool such as `aws s3 sync`")
        if self.status()["state"] in ("running", "waiting"):
            raise UsageError("the run is live, so its copy would not be whole; wait for it, or stop it first")
        save_copy(self._log, Path(_command.location(path)))
        saved = Run(path)._ending_at(self._end)
        saved.summary = self.summary
        return saved

    def __reduce__(self) -> tuple[object, ...]:
        kept = {"summary": self.summary, "_end": self._end}
        return _reopened, (self.store, self._log.name, self._temporary), kept

    def __repr__(self) -> str:
        results = self._log.results()
        if self._end is not None and results["committed_ms"] > self._end:
            return f"<Run {self.store!r}: the first {self._end:g} of {results['committed_ms']:g} ms>"
        facts = "{committed_ms:g} ms committed, {spikes:,} spikes, {mean_rate_hz:.3g} Hz".format(**results)
        return f"<Run {self.store!r}: {facts}>"

    def _write(
        self,
        verb: str,
        path: str | os.PathLike[str],
        selection: Selection,
        stop: float | None,
        options: dict[str, object],
    ) -> None:
        chosen = [] if selection is None else select(self.populations, selection)
        if selection is not None and (not chosen or self._has_slice(chosen)):
            raise UsageError(f"{verb} takes one or more whole populations")
        if self._end is not None:
            stop = self._clock.ms(self._span(None, stop)[1])
        flags = [*_command.flags({**options, "to": stop}), *(f"--population={it.name}" for it in chosen)]
        self._call(verb, [self.store, _command.location(path), *flags])

    def _name(self) -> dict[str, Any]:
        """Return how a request names this run at its own time."""
        return {"location": self.store, "at_ms": self._end, "run_id": self._identity()}

    def _identity(self) -> str:
        """Return what tells the command which run is meant. A backup has its identity too."""
        return self._log.name

    def _call(self, verb: str, arguments: list[str], failure: type[StoreError] = StoreError) -> None:
        """Have the command work on this run, and on no other that may be in its store by then."""
        try:
            _command.call([verb, f"--run-id={self._identity()}", *arguments], failure)
        except failure:
            # This raises the error of a run that is gone.
            self._log.refresh()
            raise

    def _ending_at(self, time: float | None) -> Self:
        """Have these results end at this time, in ms, or else wherever the store has come to."""
        self._end = None if time is None else self._clock.ms(round(time / self.dt))
        return self

    @property
    def _step_limit(self) -> int:
        """The last step that these results can ever have."""
        return 2**32 - 1 if self._end is None else round(self._end / self.dt)

    def _last_step(self) -> int:
        """Return the last step that these results have now."""
        return min(self._log.refresh(), self._step_limit)

    def _end_time(self) -> float:
        """Return the time at which that step ends."""
        return self._clock.ms(self._last_step())

    def _is_passed(self) -> bool:
        """Return whether these results have an end, and the store has gone further."""
        return self._log.refresh() > self._step_limit

    def _totals(self) -> dict[str, Any]:
        """Return what a summary says of the spikes, as far as these results go. `None` is what is unknown."""
        totals = dict.fromkeys(["spikes", "spike_digest", "rates_hz", "mean_rate_hz"])
        known = self._log.results_through(self._step_limit) or totals
        return {name: known[name] for name in totals}

    @cached_property
    def _last_state(self) -> Run:
        """A run that has the state at the end of these results, which the store has passed."""
        print(
            f"warning: the state at {self._end:g} ms was not kept, so it is computed again", file=sys.stderr
        )
        store, name = TemporaryStore(), self._name()
        request = {"model": name, "parent": name, "out": store.path, "duration_ms": self._end}
        _command.call(
            ["run-request", json.dumps(request | {"may_be_empty": True}), "--progress=none"], StoreError
        )
        return Run(store.path)

    def _weights(self, source: Selection, target: Selection, projection: int | None) -> _native.ChosenWeights:
        self._log.refresh()
        sources, targets = (bounds(select(self.populations, it)) for it in (source, target))
        return self._log.weights(sources, targets, projection)

    def _has_slice(self, chosen: list[Population]) -> bool:
        return any(it.size < self.populations[it.name].size for it in chosen)

    def _span(self, start: float | None, stop: float | None) -> tuple[int, int]:
        return self._clock.span(start, stop, self._first, self._last_step())

    @property
    def _recording(self) -> Recording:
        if not (self._known_recording and self._known_recording.holds_for(self._step_limit)):
            self._known_recording = Recording(self._log, self.populations, self._step_limit)
        return self._known_recording

    def _with_spikes(self, selection: Selection, after: int, through: int) -> list[Population]:
        recorded = self._recording.spikes_in(after, through)
        return recorded.narrow(select(self.populations, recorded.names if selection is None else selection))

    def _with_all_spikes(self, selection: Selection, after: int, through: int) -> list[Population]:
        """Return the same for counting, which would take a time without recording for silence."""
        chosen = self._with_spikes(selection, after, through)
        if changes := self._recording.changes(chosen, after, through):
            ms = f"{self._clock.ms(changes[-1][0]):.15g}"
            raise UsageError(f"other spikes are recorded from {ms} ms on; give start={ms} or stop={ms}")
        return chosen

    def _samples(
        self, variable: str | None, selection: Selection, start: float | None, stop: float | None
    ) -> Samples:
        """Read a variable, or else the membrane potential, which may have several names."""
        after, through = self._span(start, stop)
        everything, voltages, variables = self._recording.traces
        traces = [trace for trace in everything if trace[0] == variable] if variable else voltages
        chosen = self._with_traces(variable := variable or "V_m", traces, selection)
        traces = [trace for trace in traces if hold_any(chosen, trace[2])]
        names, units = {name for name, _, _ in traces}, {unit for _, unit, _ in traces}
        if len(units) > 1 and len({_native.held_unit(unit or "1") for unit in units}) > 1:
            raise UsageError(f"these populations hold {variable} in different units; read them one at a time")

        def read(name: str) -> tuple[NDArray[Any], ...]:
            neurons = _neurons_of([trace for trace in traces if trace[0] == name])
            owners = [it for it in chosen if hold_any([it], neurons)]
            return self._log.samples(after, through, bounds(owners), (name, variables.index(name)))

        if len(names) > 1:
            columns = [np.concatenate(column) for column in zip(*map(read, names), strict=True)]
            order = np.lexsort((columns[1], columns[0]))
            steps, neurons, values = (column[order] for column in columns)
        else:
            steps, neurons, values = read(variable := min(names, default=variable))
        span = self._clock.ms(after), self._clock.ms(through)
        return Samples(steps, neurons, chosen, *span, self.dt, values, variable, min(units, default=""))

    def _with_traces(self, variable: str, traces: list[Trace], selection: Selection) -> list[Population]:
        what, option = ("voltage", "`record_V_m`") if variable == "V_m" else (variable, "it in `record`")
        fix = f"give the population {option}, and run the model again"
        if not (traced := _neurons_of(traces)):
            others = f" (`samples` can read {', '.join(self.variables)})" if self.variables else ""
            raise UsageError(f"no {what} of any neuron was recorded{others}; {fix}")
        wanted = None if selection is None else terms(selection)
        for term in wanted or []:
            if bounds(meant := select(self.populations, term)) and not hold_any(meant, traced):
                raise UsageError(f'no {what} of the chosen neurons of "{name_of(term)}" was recorded; {fix}')
        return select(self.populations, wanted)

    def _spikes(self, chosen: list[Population], after: int, through: int) -> Spikes:
        steps, neurons = self._log.spikes(after, through, bounds(chosen))
        start, stop = self._clock.ms(after), self._clock.ms(through)
        has_gaps = bool(self._recording.changes(chosen, after, through))
        return Spikes(steps, neurons, chosen, start, stop, self.dt, has_gaps)

    def _count_windows(
        self, chosen: list[Population], after: int, through: int
    ) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        if self._has_slice(chosen):
            raise UsageError("windows count only whole populations; give a `bin` to count a part")
        windows = self._log.windows(after, through)
        edges = [windows[0]["start"] if windows else after, *(it["end"] for it in windows)]
        counts = np.array([it["counts"] for it in windows], np.int64).reshape(-1, len(self.populations))
        counts = counts.T[np.isin(list(self.populations), [it.name for it in chosen])]

        # The log counts only whole windows, so one that the range cuts is counted from its spikes.
        cut_edges = np.clip(edges, after, through)
        for cut in np.flatnonzero(np.diff(cut_edges) < np.diff(edges)):
            recorded = self._recording.spikes_in(cut_edges[cut], cut_edges[cut + 1])
            if lost := {it.name for it in chosen if not recorded.has_all_of(it.name)}:
                start, stop = self._clock.ms(edges[0]), self._clock.ms(edges[-1])
                raise UsageError(
                    f'the spikes of "{min(lost)}" were not all recorded, so only whole windows count; '
                    f"give start={start:.15g} and stop={stop:.15g}, or choose other populations"
                )
            _, neurons = self._log.spikes(cut_edges[cut], cut_edges[cut + 1], bounds(chosen))
            counts[:, cut] = np.bincount(locate(chosen, neurons), minlength=len(chosen))
        return cut_edges, counts

    def _count_spikes(
        self, chosen: list[Population], after: int, through: int, bin_ms: float
    ) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        if not bin_ms > 0:
            raise UsageError(f"bin={bin_ms} holds no time; give a length in ms above 0")
        width = max(round(bin_ms / self.dt), 1)
        edges = np.append(np.arange(after, through, width), through)
        counts = np.zeros((len(chosen), len(edges) - 1), np.int64)
        # A window at a time, so that memory does not grow with the run.
        for window in self._log.windows(after, through):
            span = max(window["start"], after), min(window["end"], through)
            steps, neurons = self._log.spikes(*span, bounds(chosen))
            np.add.at(
                counts.ravel(), locate(chosen, neurons) * counts.shape[1] + (steps - after - 1) // width, 1
            )
            if window["end"] >= through:
                break
        return edges, counts


# `wait` spares a script its own polling, which has no gain to measure. It is off because a misspelt store
# would be waited for without end. Turn it on for a job that is still queued. The journal has no entry on it.
def open(store: str | os.PathLike[str], *, run: str | None = None, wait: bool = False) -> Run:
    """Open a finished or live run.

    Args:
        store: A directory, or an `s3://` URL with the usual `AWS_` variables set.
        run: The name of a retired run, as `status()` lists it. The default is the current one.
        wait: Whether to wait for a run that has not begun, in the place of raising `NoRunError`.
    """
    while wait and run is None:
        with contextlib.suppress(NoRunError, StoreUnavailableError):
            return Run(store)
        time.sleep(POLL_S)
    return Run(store, run)


def _reopened(store: str, name: str, _temporary: object, _bookmark: object = None) -> Run:
    """Open a run that was pickled or copied. Pickling its `_temporary` store has kept that."""
    return Run(store, name)


def _neurons_of(traces: list[Trace]) -> list[int]:
    return [neuron for *_, neurons in traces for neuron in neurons]


def _when(record: dict[str, Any]) -> datetime:
    return datetime.fromtimestamp(record["unix_ms"] / 1e3, UTC)
