"""Files of other tools that are misread, and exports that those tools cannot read."""

from contextlib import suppress
from pathlib import Path

import libsonata
import neo
import pytest
from package import sonata_circuit

import ranvier as rv

from .expecting import fails_with, require, require_no
from .lab import Lab, ranvier
from .models import firing, network


@fails_with("dt", 0.3, control=0.2)
def test_the_default_delay_of_a_circuit_is_rounded_up(dt: float) -> None:
    """NEST rounds its default of 1 ms up, and `_delays` leaves it to be rounded to the nearest step."""
    sonata_circuit.write_circuit()
    sonata_circuit.write_spikes("spikes.h5", lgn=[6.0])
    sonata_circuit.configure(run={"tstop": 60.0, "dt": dt})
    Path("edges.csv").write_text("edge_type_id model_template\n1 static_synapse\n")
    spikes = sonata_circuit.simulated()
    require(spikes == [({0.2: 7.0, 0.3: 7.2}[dt], 0)], spikes)


@pytest.mark.filterwarnings("ignore:.*LGN")
@fails_with("name", "LGN", control="lgn")
def test_input_spikes_of_a_misspelt_population_are_not_left_out(name: str) -> None:
    sonata_circuit.write_circuit()
    Path("spikes.csv").write_text(f"timestamps population node_ids\n10.0 lgn 0\n20.0 {name} 1\n")
    table = sonata_circuit.INPUT | {"module": "csv", "input_file": "spikes.csv"}
    sonata_circuit.configure(inputs={"lgn": table})
    with suppress(*([] if name == "lgn" else [rv.ModelError])):
        require(sonata_circuit.simulated() == sonata_circuit.AS_BUILT, "a spike is missing")


@fails_with("quantity", "spikes", control="V_m")
def test_neo_reads_the_nwb_export_of_a_run_with_a_signal(lab: Lab, quantity: str) -> None:
    """Each rate brings a BOLD signal with the `conversion` 0.01, and Neo takes only powers of 1000."""
    lab.run(network([firing("E", 5, record={"activity": {"mean": quantity}})], []), duration_ms=100)
    ranvier("export", lab.store, "run.nwb")
    with require_no("conversion factor"):
        (block,) = neo.io.NWBIO("run.nwb", "r").read_all_blocks()
    assert len(block.segments[0].spiketrains) == 5


@fails_with("bin_ms", 0.4, control=0.5)
def test_libsonata_reads_a_long_signal(lab: Lab, bin_ms: float) -> None:
    """It counts frames by adding up their length, and `write_sonata` leaves no slack for its rounding."""
    record = {"spikes": False, "rate": {"mean": "spikes", "bin": bin_ms}}
    lab.run(network([firing("E", 1, record=record)], []), duration_ms=200_000)
    ranvier("export", lab.store, "rate.h5", "--signal", "rate")
    with require_no("Out of range"):
        assert len(libsonata.SomaReportReader("rate.h5")["E"].get().times) == round(200_000 / bin_ms)
