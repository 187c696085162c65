"""Collections, defaults and the kernel answer as NEST's do, and what Ranvier lacks is an error."""

import re
import subprocess
import sys
import tracemalloc
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import ranvier as rv

from .comparing import Both, Script, assert_same, in_order, synapses


@pytest.mark.filterwarnings("ignore:(?s).*is deprecated")
def test_collections(both: Both) -> None:
    def script(nest: Any) -> Any:
        nest.SetDefaults("iaf_psc_alpha", {"tau_m": 15.0})
        nest.CopyModel("iaf_psc_alpha", "own", {"V_th": -50.0})
        a, device = nest.Create("own", 5, {"I_e": [1.0, 2, 3, 4, 5]}), nest.Create("dc_generator")
        nest.SetDefaults("own", "C_m", 100.0)
        b = nest.Create("own", 3, [{"V_m": -60.0}, {}, {"t_ref": 1.0}])
        nest.SetStatus(a[1:3], "E_L", -65.0)
        parts = [b + a, a[::2], a[-1], a[[1, 4]], a[np.array(a.I_e) > 2], nest.NodeCollection([2, 6]), device]
        nest.Connect(a, b, syn_spec={"weight": np.arange(15.0).reshape(3, 5)})
        nest.Connect(
            b,
            b,
            "one_to_one",
            {"synapse_model": "stdp_synapse_lbl", "synapse_label": 7, "alpha": [1.0, 2, 3]},
        )
        nest.Connect(a[:2], b[:2], {"rule": "one_to_one", "make_symmetric": True}, {"delay": 2.04})
        nest.Connect(device, a)
        labelled = nest.GetConnections(synapse_label=7)
        labelled[1:].set([{"weight": 3.0}, {"Wmax": 50.0, "delay": 1.5}])
        return [
            [it.tolist() for it in [*parts, *b, nest.GetNodes({"model": "own"})]],
            [len(a), 3 in a, 6 in a, b.index(8), a == a[:], bool(nest.NodeCollection())],
            (a + b).get(["tau_m", "V_th", "C_m", "V_m", "E_L", "model", "global_id"]),
            [b[2].get("t_ref"), nest.GetStatus(a, "I_e"), nest.GetStatus(b[0], ["V_m", "t_ref"])],
            [a.get("I_e", output="json"), a.get(["I_e"], output="pandas").to_csv()],
            labelled.get(["source", "alpha", "Wmax", "weight", "delay", "synapse_model", "synapse_label"]),
            [labelled[0].weight, list(nest.GetStatus(labelled, "target")), list(labelled.sources())],
            [
                synapses(nest.GetConnections()),
                nest.GetConnections().source,
                nest.GetConnections(b, device).get(),
            ],
            nest.GetKernelStatus(["num_connections", "network_size", "min_delay", "max_delay", "rng_seed"]),
            nest.GetDefaults("static_synapse", ["num_connections", "weight"]),
        ]

    assert_same(*both(script))


def network(nest: Any, size: int = 200, **keys: Any) -> tuple[Any, Any]:
    cells = nest.Create("iaf_psc_exp", size, {"V_m": nest.random.uniform(-70, -55)}, **keys)
    nest.Connect(nest.Create("poisson_generator", params={"rate": 8000.0}), cells, syn_spec={"weight": 25.0})
    rule = {"rule": "pairwise_bernoulli", "p": 0.5 * nest.math.exp(-nest.spatial.distance) if keys else 0.2}
    nest.Connect(
        cells, cells, rule, {"weight": nest.random.normal(0, 20), "delay": nest.random.uniform(1, 3)}
    )
    nest.Connect(cells, recorder := nest.Create("spike_recorder"))
    return cells, recorder


@pytest.mark.parametrize("is_spatial", [False, True])
@pytest.mark.parametrize("is_cut", [False, True])
def test_the_synapses_that_a_script_reads_are_those_that_run(
    nest: Any, is_spatial: bool, is_cut: bool
) -> None:
    results = []
    for is_listed in False, True:
        nest.ResetKernel()
        nest.Create("iaf_psc_alpha", 77)
        nest.Create("iaf_psc_alpha", positions=nest.spatial.grid([3, 3]))
        positions = {"positions": nest.spatial.free(nest.random.uniform(), num_dimensions=2)}
        cells, recorder = network(nest, **positions if is_spatial else {})
        if is_listed:
            some = nest.GetConnections(cells[3], cells)
            some.weight = some.weight
        cells[50 : 50 + 9 * is_cut].tau_minus = 30.0
        nest.Simulate(200.0)
        results.append(recorder.events)
    assert len(results[0]["times"]) > 500
    assert_same(*results)


def test_the_seed_decides_all_and_the_threads_nothing(nest: Any) -> None:
    def outcome(before: int, after: int | None, threads: int) -> tuple[bytes, bytes]:
        nest.ResetKernel()
        nest.setup()
        nest.set(rng_seed=before, local_num_threads=threads)
        cells, recorder = network(nest)
        nest.rng_seed = after or before
        nest.Simulate(100.0)
        senders = in_order(recorder.events)["senders"]
        return synapses(nest.GetConnections(cells, cells)).tobytes(), senders.tobytes()

    first, same, trial, other = (outcome(*it) for it in [(5, None, 1), (5, None, 3), (5, 6, 1), (6, None, 1)])
    assert first == same
    assert first[0] == trial[0] != other[0]
    assert len({first[1], trial[1], other[1]}) == 3


def test_a_billion_synapses_take_no_memory(nest: Any) -> None:
    tracemalloc.start()
    cells, weight = nest.Create("iaf_psc_exp", 100_000), nest.math.redraw(nest.random.normal(5, 3), 0, np.inf)
    nest.Connect(cells, cells, {"rule": "fixed_indegree", "indegree": 10_000}, {"weight": weight})
    nest.Simulate(1.0)
    onto, of_one = nest.GetConnections(target=cells[7]), nest.GetConnections(cells[7])
    assert (nest.num_connections, len(onto)) == (10**9, 10_000)
    assert 9400 < len(of_one) < 10_600
    assert min(onto.weight) >= 0
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < 50e6


def simulated(nest: Any) -> Any:
    cells, _ = network(nest)
    nest.Simulate(5.0)
    return cells


LACKING: dict[str, Script] = {
    "iaf_psc_exp_ps; spikes lie on the grid": lambda nest: nest.Create("iaf_psc_exp_ps"),
    'did you mean "iaf_psc_exp"': lambda nest: nest.Create("iaf_psc_epx"),
    'did you mean "tau_m"': lambda nest: nest.Create("iaf_psc_exp", params={"taum": 5.0}),
    "frozen=True": lambda nest: nest.Create("iaf_psc_exp", params={"frozen": True}),
    "t_spike; use a spike_recorder": lambda nest: nest.Create("iaf_psc_exp").t_spike,
    "nest.Disconnect; set the weights to 0": lambda nest: nest.Disconnect,
    'did you mean "resolution"': lambda nest: setattr(nest, "resolutoin", 0.2),
    "the other way round": lambda nest: nest.Connect(nest.Create("iaf_psc_exp"), nest.Create("voltmeter")),
    'did you mean "weight"': lambda nest: nest.Connect(
        *[nest.Create("iaf_psc_exp")] * 2, syn_spec={"weights": 1}
    ),
    "a delay comes to 0 ms": lambda nest: nest.Connect(
        *[nest.Create("iaf_psc_exp")] * 2, syn_spec={"delay": 0.01}
    ),
    "before it is connected": lambda nest: (
        nest.Connect(meter := nest.Create("voltmeter"), nest.Create("iaf_psc_exp")),
        meter.set(interval=0.5),
    ),
    "no multiple of the resolution": lambda nest: nest.Simulate(0.25),
    "V_reset": lambda nest: (nest.Create("iaf_psc_exp", params={"V_reset": 0.0}), nest.Simulate(1)),
    "a new rng_seed after Simulate": lambda nest: (simulated(nest), nest.set(rng_seed=3)),
    "new delays after Simulate": lambda nest: nest.GetConnections(simulated(nest)).set(delay=2.0),
    "before the last ResetKernel": lambda nest: (simulated(nest), nest.ResetKernel())[0].V_m,
}


@pytest.mark.parametrize("message", LACKING)
def test_errors_name_the_line_and_the_way_out(nest: Any, message: str) -> None:
    with pytest.raises(nest.NESTError, match=rf"^test_interface.py:\d+: .*{re.escape(message)}"):
        LACKING[message](nest)


SCRIPT = """
import os, signal, sys, zlib
import nest
import nest.raster_plot

for rate in 8000.0, float(sys.argv[1]):
    nest.ResetKernel()
    cells, recorder = nest.Create("iaf_psc_exp", 400), nest.Create("spike_recorder")
    noise, cue = nest.Create("poisson_generator", {"rate": rate}), nest.Create("parrot_neuron", 5)
    nest.Connect(noise, cells, syn_spec={"weight": 25.0})
    nest.Connect(nest.Create("poisson_generator", {"rate": 50.0}), cue)
    nest.Connect(cells + cue, cells, {"rule": "fixed_indegree", "indegree": 20}, "stdp_synapse")
    nest.Connect(cells, recorder)
    for stage in range(6):
        nest.Simulate(30.0)
        noise.rate = rate + recorder.n_events % 100
        if stage == 1:
            nest.Connect(cells[:9], nest.Create("iaf_psc_exp", 2))
        if stage == 3 and rate != 8000 and sys.argv[2:]:
            nest.get_run()
            os.kill(os.getpid(), signal.SIGKILL)
    print(zlib.crc32(recorder.events["senders"]), sum(nest.GetConnections(cells, cells).weight))
"""


def test_a_script_with_a_store_resumes_also_on_several_machines(tmp_path: Path) -> None:
    (tmp_path / "script.py").write_text(SCRIPT)

    def start(*words: str) -> subprocess.CompletedProcess[str]:
        command = [sys.executable, "-m", "ranvier.nest", "--no-strict", "--threads", "1", *words]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)

    undisturbed = start("script.py", "9000").stdout
    assert len(undisturbed.splitlines()) == 2
    assert start("--store", "kept", "script.py", "9000", "die").returncode == -9
    cut_short = rv.open(last := tmp_path / "kept/segment001-from-60ms")
    assert cut_short.committed == 120
    two = ["--machines", "2", "--launcher", """sh -c '"$@" & "$@"; wait' launcher"""]
    resumed = start("--store", "kept", *two, "script.py", "9000")
    assert resumed.stdout == undisturbed, resumed.stderr
    assert (rv.open(last).committed, rv.open(last).epochs()[0]) == (180, cut_short.epochs()[0])
    assert "overwrite" in start("--store", "kept", "script.py", "9500").stderr
    assert (
        start("--store", "kept", "--overwrite", "script.py", "9500").stdout
        == start("script.py", "9500").stdout
    )
