"""Files of other tools that are misread."""

from contextlib import suppress
from pathlib import Path

import pytest
from package import sonata_circuit

import ranvier as rv

from .expecting import fails_with, require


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
