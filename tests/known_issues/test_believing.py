"""Commands that believe what they find, where it may not be what the user means."""

import os
import subprocess

import numpy as np
import quantities as pq

import ranvier as rv

from .expecting import fails, require
from .lab import RANVIER, Lab, call, ranvier
from .models import cells, network


@fails
def test_a_run_stays_whole_if_one_of_its_files_cannot_be_deleted(lab: Lab) -> None:
    """Only a try tells that of such a file, or of a policy on S3 that names it."""
    ranvier("run", lab.file_of(network([cells("E", 1)], [])), "--out", lab.store, "--duration", 5)
    part = next(lab.store.glob("state/*/*.part"))
    fail = ["-e", "trace=unlinkat", "-e", "inject=unlinkat:error=EPERM", "-P", part.name]
    removal = subprocess.run(
        ["strace", "-f", "-o", os.devnull, *fail, RANVIER, "remove", lab.store], timeout=300
    )
    assert removal.returncode == 1
    require(call("verify", lab.store).returncode == 0, "the run was deleted in part")


@fails
def test_a_lone_late_time_in_single_precision_falls_on_its_step_although_a_unit_has_widened_it() -> None:
    """It is a multiple of 1/128 ms, as the samples of a recording are."""
    model = rv.Model()
    model.add_spike_source("source", [np.array([70_000.1], np.float32) * pq.ms])
    times = rv.run(model, 70_001, threads=1, progress=False).spikes().times
    require(times.tolist() == [70_000.1], f"it came at {times}")


@fails
def test_a_swept_initial_value_of_a_run_replaces_a_variable_that_was_set_after_a_pilot(lab: Lab) -> None:
    """The run has it as an assignment at time 0, which a model file may also mean."""
    model = rv.Model()
    cells = model.add_population("E", 10, V_m=rv.Uniform(-70, -60), record_V_m=1)
    rv.Simulation(model, threads=1, progress=False).run(1)
    cells[:3].set(V_m=-58)
    run = rv.run(model, 1, threads=1, progress=False)
    [row] = rv.sweep(run, lab.store, 1, vary={"populations.E.initial.V_m": [-80]}, progress=False)
    require(round(rv.open(row["store"]).voltages().values[0]) == -80, "the older value stayed")


@fails
def test_a_new_list_for_the_model_of_a_run_counts_in_the_order_of_the_script() -> None:
    """The run has its ends, and its list, in the order of the model."""
    model = rv.Model()
    first, second, target = (model.add_population(*it) for it in [("E", 4), ("I", 2), ("X", 1)])
    listed = rv.FromArrays([0, 1], [0, 0], weight=[-40, -40])
    model.connect(second + first, target, listed, delay=1)
    again = rv.run(model, 1, threads=1, progress=False).model.set("projections.0.rule", listed)
    require(again.synapses().source.tolist() == [4, 5], "other neurons have the synapses")


@fails
def test_a_slice_that_ends_beyond_its_population_keeps_that_end() -> None:
    """A model cannot spell it, so it is the whole population."""
    model = rv.Model()
    model.stimulate(model.add_population("E", 100)[:200], rv.Current(500))
    run = rv.run(model.set("populations.E.size", 400), 50, threads=1, progress=False)
    require(run.spikes().neurons.max() < 200, "all neurons are stimulated")


@fails
def test_a_region_that_was_set_in_an_earlier_stage_does_not_keep_a_model_from_being_scaled() -> None:
    """Its note is taken for that of the slice, which waits."""
    model = rv.Model()
    cells = model.add_population("E", 400, V_m=-65, positions=rv.spatial.Random((2, 2)))
    simulation = rv.Simulation(model, threads=1, progress=False)
    for part in (cells[rv.spatial.Circular(0.3)], cells[:40]):
        simulation.run(2)
        part.set(V_m=-60)
    try:
        model.scaled(2)
    except rv.ModelError as error:
        require(False, error)


@fails
def test_equal_parts_have_equal_hashes_after_a_new_size() -> None:
    """A hash cannot follow the model, or the part would lose its own entry."""
    model = rv.Model()
    cells = model.add_population("E", 100)
    old = cells[::10]
    model.set("populations.E.size", 200)
    assert old == cells[::10]
    require(hash(old) == hash(cells[::10]), "a dictionary does not find it")
