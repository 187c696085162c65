"""Running a cell again: temporary stores, `overwrite`, and what becomes of the earlier `Run`."""

import gc
import inspect
import pickle
import shutil
import time
from pathlib import Path
from typing import Any

import pytest

import ranvier as rv

QUIET: dict[str, Any] = {"threads": 1, "progress": False}


def with_list(model: rv.Model) -> rv.Model:
    model.connect("cue", "V1/E", rv.FromArrays([0, 2], [3, 4]), weight=5000, delay=1)
    return model


def test_a_temporary_store_lasts_as_long_as_anything_needs_it(model: rv.Model) -> None:
    run = rv.run(with_list(model), 50, **QUIET)
    store, digest, again = Path(run.store), run.digest, run.model
    saved = run.save("kept/run")
    with pytest.raises(rv.StoreError, match="not empty"):
        run.save("kept")
    del run
    gc.collect()
    assert rv.run(again, duration=50, **QUIET).digest == digest
    del again
    gc.collect()
    assert not store.exists()
    saved.verify()
    job = rv.start(model, duration=100, start_from=rv.run(model, 50, **QUIET), threads=1)
    extended = rv.run(model, "kept/run", 100, **QUIET)
    assert job.wait(progress=False).spikes().steps.tolist() == extended.spikes(start=50).steps.tolist()


def test_a_pickled_run_outlives_the_process_that_made_it(model: rv.Model) -> None:
    pickled = pickle.dumps(rv.run(model, 20, **QUIET))
    gc.collect()
    run = pickle.loads(pickled)
    assert run.committed == 20
    shutil.rmtree(run.store)


@pytest.mark.parametrize("launcher", [[], ["env"]])
def test_overwrite_retires_a_run_whose_reader_goes_on_reading_it(
    model: rv.Model, launcher: list[str]
) -> None:
    first = rv.run(with_list(model), "store", 50, **QUIET)
    changed, spikes = first.model, first.spikes().times.tolist()
    changed.populations["V1/E"].set(I_e=100)
    with pytest.raises(rv.DifferentRunError, match="overwrite=True"):
        rv.run(changed, "store", 50, **QUIET)
    expected = rv.run(changed, 30, **QUIET).digest
    # The only copy of the model's list is in the store that is overwritten.
    second = rv.run(changed, "store", 30, overwrite=True, launcher=launcher, **QUIET)
    assert (second.committed, second.digest) == (30, expected)
    assert first.spikes().times.tolist() == spikes
    rv.remove("store", retired=second.status()["retired"][0]["run"])
    for read in first.spikes, first.rates, first.status, first.report:
        with pytest.raises(rv.NoRunError, match="is gone"):
            read()


@pytest.mark.parametrize(
    "options",
    [
        {"launcher": ["false"]},
        {"launcher": ["true"]},
        {"ranks": 0},
        {"memory": "1KiB"},
        {"start_from": "typo"},
    ],
)
def test_a_launcher_that_is_refused_has_not_retired_the_old_run(
    model: rv.Model, options: dict[str, Any]
) -> None:
    digest = rv.run(model, "store", 10, **QUIET).digest
    options = {"launcher": ["env"], **options}
    with pytest.raises(rv.RanvierError):
        rv.run(model, "store", 20, seed=2, overwrite=True, **options, **QUIET)
    assert rv.open("store").digest == digest


def test_a_parent_that_is_removed_while_the_launcher_queues_costs_no_run(model: rv.Model) -> None:
    digest, _ = [rv.run(model, store, 5, **QUIET).digest for store in ("store", "warm")]
    late = ["sh", "-c", 'rm -r warm; exec "$@"', "sh"]
    with pytest.raises(rv.RanvierError, match="there is no run"):
        rv.run(model, "store", 20, start_from="warm", overwrite=True, launcher=late, **QUIET)
    assert rv.open("store").digest == digest


@pytest.mark.parametrize(("duration", "end"), [(1.02, 1.1), (0.01, 0.1), (0.1 + 0.2, 0.3)])
def test_the_results_end_with_a_duration_that_is_rounded_up(duration: float, end: float) -> None:
    model = rv.Model()
    model.add_population("cell", 1, record_V_m=True)
    rv.run(model, "longer", 5, **QUIET)
    for store in "new", "longer":
        assert rv.run(model, store, duration, **QUIET).voltages().times[-1] == end


@pytest.mark.parametrize("launcher", [[], ["env"]])
def test_a_live_run_that_is_overwritten_ends_and_can_be_restored(
    model: rv.Model, launcher: list[str]
) -> None:
    job = rv.start(model, "store", 1e8, threads=1)
    first = next(job.follow())
    rv.run(model, "store", 10, seed=2, overwrite=True, launcher=launcher, **QUIET)
    with pytest.raises(rv.RanvierError, match="retired"):
        job.wait(progress=False)
    restored = rv.restore("store")
    assert restored.spikes(stop=first.stop).times.tolist() == first.times.tolist()
    restored.verify()


def test_signatures_are_short_enough_to_read() -> None:
    public = [getattr(module, name) for module in (rv, rv.plot) for name in module.__all__]
    classes = [it for it in public if inspect.isclass(it) and it.__module__.startswith("ranvier")]
    methods = [method for it in classes for method in vars(it).values()]
    for function in filter(inspect.isfunction, public + methods):
        if function.__name__ == "__init__" or not function.__name__.startswith("_"):
            assert len(str(inspect.signature(function))) < 800, function


def test_a_temporary_store_is_kept_by_whoever_goes_on_with_it(model: rv.Model) -> None:
    run = rv.run(model, 10, **QUIET)
    run = rv.run(model, run.store, 20, **QUIET)
    run = rv.run(model, run.store, 30, overwrite=True, **QUIET)
    run = rv.Simulation(model, run.store, **QUIET).run(40)
    run = rv.open(run.store)
    gc.collect()
    assert run.committed == 40
    store = Path(run.store)
    del run
    gc.collect()
    assert not store.exists()


def test_a_run_that_was_replaced_is_not_taken_for_the_new_one(model: rv.Model) -> None:
    job = rv.start(model, "store", 10, threads=1)
    while job.running:
        time.sleep(0.01)
    first = rv.open("store")
    pickled = pickle.dumps(first)
    second = rv.run(model, "store", 10, seed=2, overwrite=True, **QUIET)
    first.verify()
    [row] = rv.sweep(first, "swept", 10, progress=False)
    digests = {job.wait().digest, pickle.loads(pickled).digest, row["spike_digest"]}
    assert digests == {first.digest} != {second.digest}
    assert rv.diff(first, second)["fields"]["seed"] == [1, 2]


@pytest.mark.parametrize("duration", [30, 50, 70])
def test_a_run_ends_with_its_duration_in_a_store_that_has_gone_further(duration: float) -> None:
    def results(run: rv.Run) -> list[object]:
        followed = [time for window in run.follow() for time in window.times]
        return [run.digest, run.spikes().times.tolist(), followed, list(run.follow(start=duration))]

    model = rv.Model()
    model.add_poisson_source("noise", 10, 100)
    expected = results(rv.run(model, duration, **QUIET))
    rv.run(model, "long", 100, window=50, **QUIET)
    assert results(rv.run(model, "long", duration, **QUIET)) == expected
    assert results(rv.Simulation(model, "long", **QUIET).run(duration)) == expected


def test_a_digest_that_would_need_unrecorded_spikes_is_refused(model: rv.Model) -> None:
    rv.run(model, "store", 50, window=50, **QUIET)
    with pytest.raises(rv.UsageError, match="digest is not known"):
        _ = rv.run(model, "store", 20, **QUIET).digest


@pytest.mark.parametrize("window", [20, 30, 100])
def test_the_windows_of_shorter_results_count_only_their_spikes(window: float) -> None:
    model = rv.Model()
    model.add_population("cell", 1, params={"I_e": 600})
    rv.run(model, "run", 100, window=window, progress=False)
    shorter = rv.run(model, "run", 40, progress=False)
    assert shorter.windows()[-1].stop == 40
    for it in shorter.windows():
        assert it.counts.tolist() == [len(shorter.spikes(start=it.start, stop=it.stop).times)]


def test_the_summary_of_a_stage_has_its_own_totals_when_the_script_is_run_again() -> None:
    model = rv.Model()
    model.add_population("cell", 1, params={"I_e": 600})

    def script() -> list[object]:
        simulation = rv.Simulation(model, "run", progress=False)
        summaries = [simulation.run(duration).summary for duration in (40, 60)]
        return [
            it[name] for it in summaries for name in ("spikes", "spike_digest", "rates_hz", "mean_rate_hz")
        ]

    assert script() == script()
    rv.run(model, "long", 100, window=100, progress=False)
    assert rv.run(model, "long", 40, progress=False).summary["spikes"] is None
