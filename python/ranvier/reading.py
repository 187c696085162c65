"""A run's store, finished or live. Only committed windows can be seen, and always in order."""

from __future__ import annotations

import contextlib
import copy
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, Literal

import numpy as np

from ranvier import _command, _holders
from ranvier._arguments import expect_count, expect_name, number
from ranvier._counting import rates_of, statistics_of
from ranvier._following import Follower
from ranvier._learning import LearningRun
from ranvier._lists import point_to_store
from ranvier._replaying import ReplayableRun
from ranvier._sampling import neurons_of, samples_of, signal_of
from ranvier._saving import save_copy
from ranvier._tree import parse
from ranvier._units import plain
from ranvier.activity import Rates, Samples, Spikes, Voltages
from ranvier.errors import DamagedStoreError, NoRunError, StoreUnavailableError, UsageError
from ranvier.history import Epoch, Timing, Window, epochs_of, windows_of
from ranvier.model import Model
from ranvier.population import Selection, select, terms
from ranvier.report import Report
from ranvier.signals import BinnedSignal
from ranvier.statistics import Statistics

POLL_S = 0.05


class Run(LearningRun, ReplayableRun):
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

    def at(self, time: float) -> Run:
        """Return the same run as it was at a committed time, to read it or to give it as `start_from`.

        If the state of that time was not kept, a fork or `weights` computes it again.
        """
        end = self._clock.end_of(self._clock.time(time))
        if not self.start <= end <= (last := self._end_of_store()):
            raise UsageError(
                f"the run has the times from {self.start:g} to {last:g} ms, and not {end:g} ms; "
                "give one of those"
            )
        earlier = copy.copy(self)._ending_at(end)
        earlier.summary, earlier._unsaved = {}, None
        return earlier

    @property
    def model(self) -> Model:
        """A copy of the latest model, overrides included. It reads its connection lists from the store.

        The variables, weights and spikes that a script gave to this run alone are no part of it.
        """
        if self._unsaved:
            model = self._unsaved.model.copy()
            model._waiting, model._left, model._is_under_way, model._seed = [], {}, False, self.seed
            return model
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
        return neurons_of(self._recording.traces[1])

    @property
    def committed(self) -> float:
        """The time through which these results are saved. For a stage, that is its end."""
        return self._end_time()

    @property
    def finished(self) -> bool:
        """Whether the end that the last launch asked for is committed, and no longer launch is to go on.

        Results that end at a time of their own, as those of a stage do, are finished once that is committed.
        """
        return self._log.is_finished() if self._end is None else self._last_step() == self._step_limit

    @property
    def digest(self) -> str:
        """A fingerprint of all spikes. Equal runs have equal digests, however they were computed."""
        return self._log.digest(self._span(None, None)[1])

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
        return Voltages(**vars(samples_of(self, None, populations, start, stop)))

    def samples(
        self,
        variable: str,
        populations: Selection = None,
        start: float | None = None,
        stop: float | None = None,
    ) -> Samples:
        """Read a variable that the model asked for with `record`, as `voltages` reads `V_m`."""
        expect_name("variable", variable)
        return samples_of(self, variable, populations, start, stop)

    def signal(
        self, name: str, populations: Selection = None, start: float | None = None, stop: float | None = None
    ) -> BinnedSignal:
        """Read a [signal](signals.md) of those populations that have it, in the bins within the range."""
        return signal_of(self, name, populations, self._span(start, stop))

    def lfp(
        self,
        populations: Selection = None,
        start: float | None = None,
        stop: float | None = None,
        *,
        delay: float = 6.0,
        weight: float = 1.65,
    ) -> BinnedSignal:
        """Return the [LFP proxy](signals.md#lfp) of Mazzoni et al. (2015), from what `record_lfp` kept."""
        proxy = number("delay", plain(delay, "ms")), number("weight", weight)
        return signal_of(self, "LFP", populations, self._span(start, stop), proxy)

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
                been recorded. With a `bin`, unrecorded populations are left out with a warning.
            by: Whether the populations of an area are taken together. With a `bin`, the recorded part of
                each stands for all of it.
        """
        return rates_of(self, populations, start, stop, bin, by)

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
        lengths = {
            "fano_bin": fano_bin,
            "correlation_bin": correlation_bin,
            "spectrum_bin": spectrum_bin,
            "spectrum_segment": spectrum_segment,
        }
        return statistics_of(self, populations, start, stop, lengths, correlation_sample)

    def follow(
        self,
        populations: Selection = None,
        start: float | None = None,
        *,
        until: Callable[[], bool] | None = None,
    ) -> Iterator[Spikes]:
        """Yield the spikes of each window, and wait for more until the run is finished.

        It waits through crashes, relaunches and a store that is away, and gives each spike once.

        Args:
            populations: Whose. The default is all that were recorded in each window.
            start: Only those later than this.
            until: Asked now and then, in the place of whether the run is finished.
        """
        named = None if populations is None else terms(populations)
        self._with_spikes(named, 0, self._last_step())
        after, _ = self._clock.span(start, None, self._first, self._step_limit)
        is_over = until or Follower(self._log, self.store).is_over
        while True:
            with contextlib.suppress(StoreUnavailableError):
                # Asking first means that no window can slip in between the last look and the end.
                over = (self._end is not None and not until) or is_over()
                last = self._last_step()
                for window in self._log.windows(after, last) if after < last else ():
                    through = min(window["end"], last)
                    chosen = self._with_spikes(named, *((after, through) if named is None else (0, last)))
                    yield self._spikes(chosen, after, through)
                    after = through
                if over:
                    return
            time.sleep(POLL_S)

    def epochs(self) -> list[Epoch]:
        """Return the run's history: its launches, recoveries and new plans."""
        return epochs_of(self)

    def windows(self) -> list[Window]:
        """Return all that were committed. If these results end within one, so does the last."""
        windows = windows_of(self)
        self._tell_shortfall()
        return windows

    def timing(self, epoch: int | None = None) -> Timing:
        """Return where each rank's time went in this epoch, or in the one that came farthest."""
        expect_count("epoch", 0 if epoch is None else epoch)
        fruitful = {it.number: it for it in self.epochs() if it.stop > it.start}
        if epoch is None and fruitful:
            epoch = max(reversed(fruitful.values()), key=lambda it: it.stop - it.start).number
        if epoch is None or epoch not in fruitful:
            raise UsageError(f"there is no timing for that; the epochs with a commit are {list(fruitful)}")
        return Timing(fruitful[epoch], **{name: np.array(s) for name, s in self._log.phases(epoch).items()})

    # `repair` is off because it writes and simulates, for a time that was not measured. Turn it on to save a
    # run in which this has found damage (journal/commit-log.md).
    def verify(self, *, repair: bool = False, sample: int | None = None) -> None:
        """Raise `DamagedStoreError` unless every committed part is sound, or was recomputed.

        With a `sample`, so many neurons are chosen at random and computed again, and must fire the same.
        """
        self._call(
            "verify", [self.store, *_command.flags({"repair": repair, "sample": sample})], DamagedStoreError
        )

    def export(
        self,
        path: str | os.PathLike[str],
        populations: Selection = None,
        start: float | None = None,
        stop: float | None = None,
        *,
        variable: str | None = None,
        signal: str | None = None,
    ) -> None:
        """Write the results as SONATA (`.h5`), NWB (`.nwb`) or Parquet (`.parquet`), at any size.

        NWB holds the recorded variables and all signals too. A Parquet table holds the spikes, or else one
        `variable`. With a `signal`, such as `"rate"`, `"rate.BOLD"` or `"LFP"`, any file holds only that.
        """
        self._write(
            "export", path, populations, stop, {"from": start, "variable": variable, "signal": signal}
        )

    def report(
        self,
        path: str | os.PathLike[str] | None = None,
        populations: Selection = None,
        start: float | None = None,
        stop: float | None = None,
    ) -> Report:
        """Draw the run on one HTML page, which a notebook shows inline. With a `path`, write it there too."""
        with TemporaryDirectory(prefix="ranvier-") as folder:
            file = Path(folder, "report.html") if path is None else Path(_command.location(path))
            self._write("report", file, populations, stop, {"from": start})
            return Report(file.read_text(encoding="utf-8"))

    def save(self, path: str | os.PathLike[str]) -> Run:
        """Copy the run to a new directory, and return it there. That keeps a temporary run.

        The copy has all that the store has of this run. Files of your own that lie there are not copied.
        A live run is copied as of one of its commits, so the copy is a backup that can be resumed.
        """
        if "://" in self.store or "://" in os.fspath(path):
            raise UsageError("`save` copies between directories; for S3, use a tool such as `aws s3 sync`")
        _holders.release(self.store)
        save_copy(self._log, Path(_command.location(path)))
        saved = Run(path, self._log.identity)._ending_at(self._end)
        saved.summary, saved._unsaved = self.summary, self._unsaved
        return saved

    def __reduce__(self) -> tuple[object, ...]:
        kept = {"summary": self.summary, "_end": self._end, "_unsaved": self._unsaved}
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
            options = {**options, "last_step": self._last_step()}
        flags = [*_command.flags({**options, "to": stop}), *(f"--population={it.name}" for it in chosen)]
        self._call(verb, [self.store, _command.location(path), *flags])


# `wait` spares a script its own polling, which has no gain to measure. It is off because a misspelt store
# would be waited for without end. Turn it on for a job that is still queued. The journal has no entry on it.
def open(store: str | os.PathLike[str], *, run: str | None = None, wait: bool = False) -> Run:
    """Open a finished or live run. If it has less than was asked for, this and each read say so on stderr.

    Args:
        store: A directory, or an `s3://` URL with the usual `AWS_` variables set.
        run: The name of a retired run, as `status()` lists it. The default is the current one.
        wait: Whether to wait for a run that has not begun, in the place of raising `NoRunError`.
    """
    while wait and run is None:
        with contextlib.suppress(NoRunError, StoreUnavailableError):
            return Run(store)
        time.sleep(POLL_S)
    opened = Run(store, run)
    opened._tell_shortfall()
    return opened


def _reopened(store: str, name: str, _temporary: object, _bookmark: object = None) -> Run:
    """Open a run that was pickled or copied. Pickling its `_temporary` store has kept that."""
    return Run(store, name)
