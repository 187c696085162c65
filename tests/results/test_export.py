"""Exported files, read back by each format's own library and compared with `ranvier spikes`."""

import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import h5py
import libsonata
import neo
import numpy as np
import pyarrow.parquet
import pynwb
import pytest
from numpy.testing import assert_array_equal

from tools.simulators.commands import RANVIER, columns_of, output_of, summary_of

from .stores import AWKWARD, cut_short, run, sheet, sources

Spikes = tuple[Any, Any]
"""Times in ms and neurons' numbers in the network, ordered by both."""

# A child's peak begins at its parent's size, so it needs a smaller parent than this process.
PEAK_KIB = """import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True, stderr=sys.stdout)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"""

every_format = pytest.mark.parametrize("suffix", [".h5", ".nwb", ".parquet"])

# An NWB file may carry a copy of its schema. Ours are checked against the one in pynwb.
pytestmark = pytest.mark.filterwarnings("ignore:.*no cached namespace")


def export(store: Path, path: Path, *options: object) -> Path:
    output_of(RANVIER, "export", store, path, *options)
    return path


def in_order(times_ms: Any, neurons: Any) -> Spikes:
    order = np.lexsort((neurons, times_ms))
    return times_ms[order], neurons[order]


def read_sonata(path: Path) -> Spikes:
    reader = libsonata.SpikeReader(path)
    times_ms, neurons = [np.empty(0)], [np.empty(0, np.uint64)]
    with h5py.File(path) as file:
        first = {it["name"]: it["first_neuron"] for it in json.loads(file.attrs["ranvier"])["populations"]}
        for name in reader.get_population_names():
            spikes = reader[name].get_dict()
            assert (reader[name].sorting, reader[name].time_units) == ("by_time", "ms")
            assert np.all(np.diff(spikes["timestamps"]) >= 0)
            times_ms.append(spikes["timestamps"])
            neurons.append(spikes["node_ids"] + first[file["spikes"][name].attrs["name"]])
    return in_order(np.concatenate(times_ms), np.concatenate(neurons))


def read_nwb(path: Path) -> Spikes:
    assert pynwb.validate(path=str(path)) == []
    with pynwb.NWBHDF5IO(path) as io:
        units = io.read().units
        counts = np.diff(units.spike_times_index.data[:].astype(int), prepend=0)
        times_s, neurons = units.spike_times.data[:], np.repeat(units.id[:], counts)
    assert np.all((np.diff(times_s) >= 0) | (np.diff(neurons) > 0))
    return in_order(np.round(times_s * 1000, 9), neurons)


def read_parquet(path: Path) -> Spikes:
    table = pyarrow.parquet.read_table(path, columns=["time_ms", "neuron"])
    return table["time_ms"].to_numpy(), table["neuron"].to_numpy()


READERS: dict[str, Callable[[Path], Spikes]] = {
    ".h5": read_sonata,
    ".nwb": read_nwb,
    ".parquet": read_parquet,
}


def assert_exports_its_spikes(store: Path, path: Path, *options: object, steps_a_ms: int = 10) -> int:
    steps, neurons = columns_of("spikes", store, *options)
    times_ms, exported = READERS[path.suffix](export(store, path, *options))
    assert_array_equal(times_ms, steps / steps_a_ms)
    assert_array_equal(exported, neurons)
    return len(steps)


@every_format
@pytest.mark.parametrize(
    "options",
    [
        "",
        "--from 30 --to 90",
        "--from 12.3 --to 77.7",
        "--from 31 --to 49.95",
        "--to 5000 --population λ --population V1/I --population V1/I",
    ],
)
def test_a_file_holds_the_spikes_asked_for(awkward: Path, tmp_path: Path, suffix: str, options: str) -> None:
    assert assert_exports_its_spikes(awkward, tmp_path / f"out{suffix}", *options.split()) > 20


@every_format
def test_a_recorded_part_and_repeated_spikes_are_exported(tmp_path: Path, suffix: str) -> None:
    twice = {"name": "twice", "size": 1, "model": "spike_source", "params": {"times": [[1.0, 1.0]]}}
    part = sources("part", 50, 200, record={"spikes": {"neurons": [2, 3, 40]}})
    store = run(tmp_path, {"populations": [sources("all", 2, 200), part, twice]}, 100)
    assert assert_exports_its_spikes(store, tmp_path / f"out{suffix}") > 50
    if suffix == ".nwb":
        with pynwb.NWBHDF5IO(tmp_path / "out.nwb") as io:
            assert io.read().units.id[:].tolist() == [0, 1, 4, 5, 42, 52]


@every_format
@pytest.mark.parametrize("options", ["--population silent", "--from 500", "--from 40 --to 40"])
def test_a_selection_may_be_empty(awkward: Path, tmp_path: Path, suffix: str, options: str) -> None:
    assert assert_exports_its_spikes(awkward, tmp_path / f"out{suffix}", *options.split()) == 0


@every_format
@pytest.mark.parametrize("records", [1, 2, 4])
def test_an_unfinished_run_gives_what_is_committed(
    awkward: Path, tmp_path: Path, suffix: str, records: int
) -> None:
    store = cut_short(awkward, tmp_path / "store", records)
    assert (assert_exports_its_spikes(store, tmp_path / f"out{suffix}") > 0) == (records > 2)


@every_format
def test_a_run_may_record_nothing(tmp_path: Path, suffix: str) -> None:
    store = run(tmp_path, {"populations": [sources("noise", 10, 500, record={"spikes": False})]}, 20)
    assert assert_exports_its_spikes(store, tmp_path / f"out{suffix}") == 0


@every_format
def test_a_forked_run_gives_its_own_spikes(forked: Path, tmp_path: Path, suffix: str) -> None:
    assert assert_exports_its_spikes(forked, tmp_path / f"out{suffix}") > 100


@every_format
def test_times_follow_the_length_of_a_step(tmp_path: Path, suffix: str) -> None:
    store = run(tmp_path, {"dt": 0.025, "populations": [sources("noise", 50, 500)]}, 20)
    assert assert_exports_its_spikes(store, tmp_path / f"out{suffix}", steps_a_ms=40) > 100


@every_format
def test_more_spikes_than_the_buffers_hold(flood: Path, tmp_path: Path, suffix: str) -> None:
    assert assert_exports_its_spikes(flood, tmp_path / f"out{suffix}", "--to", 260) > 5_000_000


@every_format
def test_memory_does_not_follow_the_number_of_spikes(flood: Path, tmp_path: Path, suffix: str) -> None:
    spikes, path = summary_of(RANVIER, "status", flood, "--json")["spikes"], tmp_path / f"out{suffix}"
    *said, peak_kib = output_of(sys.executable, "-c", PEAK_KIB, RANVIER, "export", flood, path).splitlines()
    assert f"wrote {spikes:,} spikes".encode() in said[-1]
    assert int(peak_kib) * 1024 < 3 * spikes
    path.unlink()


@pytest.mark.parametrize(
    "command", ["spikes", "statistics --by-neuron", "statistics --json", ".h5", ".nwb", ".parquet"]
)
def test_a_large_read_gives_the_same_on_one_core_and_on_all(
    flood: Path, tmp_path: Path, command: str
) -> None:
    def digest_on(cores: set[int]) -> str:
        ranvier, path = (
            ["taskset", "--cpu-list", ",".join(map(str, cores)), RANVIER],
            tmp_path / f"out{command}",
        )
        if not command.startswith("."):
            return hashlib.sha256(output_of(*ranvier, *command.split(), flood)).hexdigest()
        output_of(*ranvier, "export", flood, path)
        digest = hashlib.sha256(path.read_bytes() if command != ".nwb" else b"")
        if command == ".nwb":
            # The file also has a date and random ids.
            with h5py.File(path) as file:
                digest.update(
                    file["units/spike_times"][:].tobytes() + file["units/spike_times_index"][:].tobytes()
                )
        path.unlink()
        return digest.hexdigest()

    cores = os.sched_getaffinity(0)
    assert digest_on({min(cores)}) == digest_on(cores)


def test_sonata_has_a_distinct_group_for_each_recorded_population(awkward: Path, tmp_path: Path) -> None:
    reader = libsonata.SpikeReader(export(awkward, tmp_path / "out.h5"))
    assert sorted(reader.get_population_names()) == ["V1_E", "V1_E_", "V1_I", "silent", "λ"]
    assert reader["silent"].get() == []
    assert {node for node, _ in reader["V1_E"].get()} == set(range(5))
    assert reader["λ"].get(tstart=0.3, tstop=0.3) == [(0, 0.3)]


def test_nwb_has_a_row_for_each_recorded_neuron(forked: Path, tmp_path: Path) -> None:
    with pynwb.NWBHDF5IO(export(forked, tmp_path / "out.nwb", "--to", 150)) as io:
        session = io.read()
        units = session.units.to_dataframe()
        assert json.loads(session.source_script)["name"] == "awkward"
    assert list(units.index) == [*range(80), *range(110, 143)]
    recorded = [it for it in AWKWARD["populations"] if it["name"] != "V1/hidden"]
    assert list(units.population) == [it["name"] for it in recorded for _ in range(it["size"])]
    assert all(intervals.tolist() == [[0.1, 0.15]] for intervals in units.obs_intervals)
    assert not any(map(len, units[units.population == "silent"].spike_times))


@pytest.mark.parametrize("population", ["V1/E", "V1/hidden"])
@pytest.mark.parametrize("options", ["", "--from 7 --to 65"])
def test_nwb_holds_the_voltage_traces(awkward: Path, tmp_path: Path, population: str, options: str) -> None:
    selection = ["--population", population, *options.split()]
    steps, neurons, v_m_mv = columns_of("voltages", awkward, *selection)
    with pynwb.NWBHDF5IO(export(awkward, tmp_path / "out.nwb", *selection)) as io:
        (series,) = io.read().acquisition.values()
        assert population in series.description
        assert (series.unit, series.conversion) == ("volts", 1e-3)
        assert json.loads(series.comments)["neurons"] == sorted(set(neurons))
        assert_array_equal(series.data[:].ravel(), v_m_mv)
        np.testing.assert_allclose(series.get_timestamps(), np.unique(steps) / 1e4, rtol=1e-12)


def test_neo_reads_spikes_and_voltages_from_nwb(awkward: Path, tmp_path: Path) -> None:
    [block] = neo.NWBIO(str(export(awkward, tmp_path / "out.nwb")), mode="r").read_all_blocks()
    [segment] = block.segments
    assert sum(map(len, segment.spiketrains)) == len(columns_of("spikes", awkward)[0])
    v_m_mv = np.concatenate([signal.rescale("mV").magnitude.ravel() for signal in segment.analogsignals])
    np.testing.assert_allclose(np.sort(v_m_mv), np.sort(columns_of("voltages", awkward)[2]))


def test_parquet_names_steps_populations_and_its_origin(awkward: Path, tmp_path: Path) -> None:
    file = pyarrow.parquet.ParquetFile(export(awkward, tmp_path / "out.parquet"))
    steps, neurons = columns_of("spikes", awkward)
    names = np.array([it["name"] for it in AWKWARD["populations"] for _ in range(it["size"])])
    assert_array_equal(file.read()["step"], steps)
    assert file.read()["population"].to_pylist() == list(names[neurons])
    origin = json.loads(file.metadata.metadata[b"ranvier"])
    assert origin["spike_digest"] == summary_of(RANVIER, "status", awkward, "--json")["spike_digest"]
    assert (origin["from_ms"], origin["to_ms"], origin["seed"]) == (0, 100, 1)


@pytest.mark.parametrize(("to_ms", "changed_at_ms", "tau_m"), [(10, None, 11), (20, 10, 12), (30, 20, 13)])
def test_a_changed_run_is_exported_with_the_model_that_held_at_the_end(
    changed: Path, tmp_path: Path, to_ms: float, changed_at_ms: float | None, tau_m: float
) -> None:
    with h5py.File(export(changed, tmp_path / "out.nwb", "--to", to_ms)) as file:
        origin, model = (json.loads(file["general"][it][()]) for it in ("notes", "source_script"))
    assert model["populations"][0]["params"]["tau_m"] == tau_m
    assert origin["model_changed_at_ms"] == changed_at_ms


@pytest.mark.parametrize(
    ("name", "options", "complaint"),
    [
        ("out.csv", "", r"end it in \.h5"),
        ("missing/out.h5", "", "cannot write .*missing/out.h5"),
        ("out.h5", "--population V1/hidden", "did not record"),
        ("out.nwb", "--population silnet", 'did you mean "silent"'),
    ],
)
def test_a_mistake_is_explained(
    awkward: Path, tmp_path: Path, name: str, options: str, complaint: str
) -> None:
    with pytest.raises(RuntimeError, match=complaint):
        export(awkward, tmp_path / name, *options.split())
    assert not list(tmp_path.iterdir())


@every_format
def test_a_damaged_store_leaves_the_old_file(awkward: Path, tmp_path: Path, suffix: str) -> None:
    store = shutil.copytree(awkward, tmp_path / "store")
    path = export(store, tmp_path / f"out{suffix}")
    before = path.read_bytes()
    max(part for part in (store / "spikes").rglob("*") if part.is_file()).unlink()
    with pytest.raises(RuntimeError, match="verify --repair"):
        export(store, path)
    assert path.read_bytes() == before
    assert set(tmp_path.iterdir()) == {store, path}


@every_format
def test_a_write_that_fails_leaves_nothing(flood: Path, tmp_path: Path, suffix: str) -> None:
    limited = ["sh", "-c", 'trap "" XFSZ; ulimit -f 1000; exec "$@"', "sh"]
    with pytest.raises(RuntimeError, match=r"ended with 1:\nerror: writing failed"):
        output_of(*limited, RANVIER, "export", flood, tmp_path / f"out{suffix}")
    assert not list(tmp_path.iterdir())


def test_an_interrupt_leaves_nothing(flood: Path, tmp_path: Path) -> None:
    with subprocess.Popen([RANVIER, "export", flood, tmp_path / "out.nwb"]) as process:
        while process.poll() is None and not list(tmp_path.iterdir()):
            time.sleep(0.001)
        process.send_signal(signal.SIGINT)
    assert (process.returncode, list(tmp_path.iterdir())) == (130, [])


def test_every_format_has_positions(tmp_path: Path) -> None:
    store = run(tmp_path, sheet(), 100)
    points = np.column_stack(columns_of("positions", store)[2:])
    inside = columns_of("spikes", store, "--population", 'flat[{"circular": {"radius": 0.2}}]')[1]
    assert 0.18 < np.hypot(*points[inside, :2].T).max() <= 0.2
    table = pyarrow.parquet.read_table(export(store, tmp_path / "out.parquet", "--population", "flat"))
    assert_array_equal(table["y"], points[table["neuron"].to_numpy(), 1])
    with pynwb.NWBHDF5IO(export(store, tmp_path / "out.nwb")) as io:
        units = io.read().units.to_dataframe()
    assert_array_equal(units[["x", "y", "z"]][900:960], points[900:])
    assert units.x[960:].isna().all()
    nodes = libsonata.NodeStorage(export(store, tmp_path / "out.h5")).open_population("solid")
    assert_array_equal(nodes.get_attribute("z", nodes.select_all()), points[900:, 2])
