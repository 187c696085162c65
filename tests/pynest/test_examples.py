"""NEST's own examples, from its package, give on Ranvier what they give on NEST.

NEST takes minutes for some, so those are ended early. `make test-pynest WHOLE_EXAMPLES=1` runs all of each.
"""

import math
import os
import pickle
import re
import subprocess
import sys
from importlib.metadata import distribution
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from .comparing import assert_same, in_order

EXAMPLES = Path(str(distribution("nest-simulator").locate_file("nest/doc/examples/pynest")))

DETERMINISTIC = [
    "aeif_cond_beta_multisynapse",
    "brette_gerstner_fig_2c",
    "brette_gerstner_fig_3d",
    "clopath_synapse_spike_pairing",
    "evaluate_tsodyks2_synapse",
    "glif_psc_double_alpha_neuron",
    "hh_phaseplane",
    "hh_psc_alpha",
    "multimeter_file",
    "one_neuron",
    "testiaf",
    "twoneurons",
    "vinit_example",
    "spatial/ctx_2n",
    "spatial/grid_iaf",
    "spatial/grid_iaf_irr",
    "spatial/grid_iaf_oc",
]

RANDOM = [
    "BrodyHopfield",
    "CampbellSiegert",
    "EI_clustered_network/run_simulation",
    "balancedneuron",
    "brette_et_al_2007/coba",
    "brette_et_al_2007/cuba",
    "brette_et_al_2007/cuba_ps",
    "brette_et_al_2007/cuba_stdp",
    "brette_et_al_2007/hh_coba",
    "brunel_alpha_evolution_strategies",
    "brunel_alpha_nest",
    "brunel_delta_nest",
    "clopath_synapse_small_network",
    "gif_cond_exp_multisynapse",
    "gif_population",
    "glif_cond_neuron",
    "glif_psc_neuron",
    "hpc_benchmark",
    "if_curve",
    "lin_rate_ipn_network",
    "one_neuron_with_noise",
    "plot_weight_matrices",
    "pong/run_simulations",
    "pulsepacket",
    "rate_neuron_dm",
    "recording_demo",
    "repeated_stimulation",
    "sinusoidal_gamma_generator",
    "sinusoidal_poisson_generator",
    "store_restore_network",
    "sudoku/sudoku_solver",
    "synapsecollection",
    "wang_decision_making",
    "spatial/conncomp",
    "spatial/connex",
    "spatial/connex_ew",
    "spatial/gaussex",
    "spatial/nodes_source_target",
    "spatial/test_3d",
    "spatial/test_3d_exp",
    "spatial/test_3d_gauss",
]

# The edges of their masks run through nodes, and NEST's rounding there depends on its quadtree.
RANDOM += ["spatial/conncon_sources", "spatial/conncon_targets"]
ARE_WHOLE = bool(os.environ.get("WHOLE_EXAMPLES"))
# Even building this one takes both simulators a long time.
RANDOM += ["brunel_exp_multisynapse_nest"] * ARE_WHOLE

LONGEST_MS = {
    "EI_clustered_network/run_simulation": 1000,
    "balancedneuron": 50_000,
    "brette_et_al_2007/coba": 50,
    "brette_et_al_2007/cuba": 300,
    "brette_et_al_2007/cuba_ps": 300,
    "brette_et_al_2007/cuba_stdp": 200,
    "brette_et_al_2007/hh_coba": 80,
    "brunel_alpha_evolution_strategies": 1000,
    "brunel_alpha_nest": 150,
    "brunel_delta_nest": 150,
    "clopath_synapse_small_network": 500,
    "hh_phaseplane": 1100,
    "hh_psc_alpha": 80_000,
    "hpc_benchmark": 60,
    "if_curve": 1000,
    "pong/run_simulations": 4000,
    "rate_neuron_dm": 200,
    "store_restore_network": 300,
    "sudoku/sudoku_solver": 100,
    "wang_decision_making": 150,
}


def with_one_drive(script: Path, folder: Path) -> Path:
    """A neuron's rate follows the receptor that it draws for its drive, so both simulators get the same."""
    text, changes = re.subn(
        r"(Connect\(noise, (\w+), syn_spec=syn_params_ex)",
        r'\1 | {"receptor_type": np.random.randint(1, nr_ports, (len(\2), 1))}',
        script.read_text(),
    )
    assert changes == 2
    (folder / script.name).write_text(f"import numpy as np\n{text}")
    return folder / script.name


def observed(simulator: str, example: str, folder: Path) -> Any:
    longest = math.inf if ARE_WHOLE else LONGEST_MS.get(example, math.inf)
    words = [sys.executable, "-B", Path(__file__).with_name("observer.py"), simulator]
    quiet = {"MPLBACKEND": "template", "PYNEST_QUIET": "1", "OMP_WAIT_POLICY": "passive"}
    folder.mkdir()
    script = EXAMPLES / f"{example}.py"
    if example == "brunel_exp_multisynapse_nest":
        script = with_one_drive(script, folder)
    command = map(str, [*words, script, min(longest, 1e12)])
    subprocess.run(list(command), cwd=folder, env=os.environ | quiet, stdout=subprocess.DEVNULL, check=True)
    return pickle.loads((folder / "observed.pickle").read_bytes())


@pytest.mark.parametrize("example", DETERMINISTIC + RANDOM)
def test_example(example: str, tmp_path: Path) -> None:
    results = [observed(it, example, tmp_path / it) for it in ("ranvier.nest", "nest")]
    assert results[1]
    for ours, theirs in zip(*results, strict=True):
        assert ours[:2] == pytest.approx(theirs[:2])
        assert ours[2] == pytest.approx(
            theirs[2],
            abs=(example in RANDOM) * (7 * math.sqrt(theirs[2]) + 0.05 * theirs[2] * ("3d" in example)),
        )
        assert ours[3].keys() == theirs[3].keys()
        if example in DETERMINISTIC:
            ordered = [
                {node: (count, events and in_order(events)) for node, (count, events) in it[3].items()}
                for it in (ours, theirs)
            ]
            assert_same(ordered[0], ordered[1], within=1e-5)
        elif example == "brette_et_al_2007/coba":
            # In both simulators this network ignites for some seeds and not for others.
            assert all(count > 20 for count, _ in ours[3].values())
        else:
            assert_alike(list(ours[3].values()), list(theirs[3].values()))


def assert_alike(ours: list[Any], theirs: list[Any]) -> None:
    """These are single runs of networks that fluctuate as a whole. `test_laws.py` has the sharp tests."""
    spikes = [
        sum(count for count, events in it if events.keys() <= {"senders", "times", "offsets"})
        for it in (ours, theirs)
    ]
    assert spikes[0] == pytest.approx(spikes[1], abs=0.15 * spikes[1] + 5 * math.sqrt(spikes[1]))
    for (our_count, our_events), (count, events) in zip(ours, theirs, strict=True):
        for name in events.keys() - {"senders", "times", "offsets", "ports"} if count else ():
            assert our_count == count or name in ("weights", "targets", "receptors")
            assert np.mean(our_events[name]) == pytest.approx(
                np.mean(events[name]), abs=0.5 * np.std(events[name]) + 1e-9, rel=0.01
            ), name
