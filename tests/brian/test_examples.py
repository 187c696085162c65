"""The beginnings of Brian's examples, on both devices. `make test-brian` says where they are."""

import os
import pickle
import re
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from .comparing import assert_same

EXAMPLES = Path(os.environ.get("BRIAN_EXAMPLES", "no examples"))

# Words by which to know an example that is left out, with the reason.
LEFT_OUT = {
    "SpatialNeuron|^from params": "it has no point neurons",
    "Pool|Parallel": "it starts processes of its own",
    "import (cv2|progressbar|sbi)|from (progressbar|sbi)": "it needs other packages or data",
}
WITHOUT_A_RUN = (
    "efficient_gaussian_connectivity exprel_function params plot_utils spatial_connections state_variables"
)
# Brian takes a minute to make their synapses.
SLOW = "example_6_COBA_with_astro Kremer_et_al_2011_barrel_cortex Nicola_Clopath_2017"

# By a part of the message. All others have to run.
REFUSED = {
    "also uses that": "Clopath_et_al_2010_homeostasis Clopath_et_al_2010_no_homeostasis",
    "cannot be timed apart": "Wang_2002 float_32_64_benchmark",
    "no compiled program": "example_3_bisection_standalone",
    "became NaN": "standalone_multiplerun",
}


def is_tried(script: Path) -> bool:
    is_left_out = any(re.search(it, script.read_text(), re.MULTILINE) for it in LEFT_OUT)
    return not is_left_out and script.stem not in f"{WITHOUT_A_RUN} {SLOW}".split()


def beginning_of(script: Path, device: str, folder: Path) -> Any:
    environment = os.environ | {"MPLBACKEND": "Agg", "PYTHONPATH": str(Path(__file__).parents[2])}
    environment |= {"OMP_NUM_THREADS": "1", "TMPDIR": str(folder)}
    command = [sys.executable, "-m", "tests.brian.example", device, str(script), "result"]
    subprocess.run(command, cwd=folder, env=environment, check=True)
    return pickle.loads((folder / "result").read_bytes())


@pytest.mark.parametrize("script", sorted(filter(is_tried, EXAMPLES.rglob("*.py"))), ids=lambda it: it.stem)
def test_an_example_gives_what_brian_gives_or_is_refused(
    script: Path, tmp_path: Path, record_property: Callable[[str, str], None]
) -> None:
    counted_as = "differ"
    try:
        outcome, states = beginning_of(script, "ranvier", tmp_path)
        if reason := next((words for words, names in REFUSED.items() if script.stem in names.split()), None):
            assert outcome.startswith("refused")
            assert reason in outcome
            counted_as = "are refused"
            return
        assert outcome in ("ran", "ran with noise")
        # Noise differs, so only the runs before it can be compared.
        brians = beginning_of(script, "runtime", tmp_path)[1][: len(states)] if states else []
        for ours, expected in zip(states, brians, strict=True):
            assert_same(ours, expected)
        counted_as = "give Brian's results" if outcome == "ran" else "run with other noise"
    finally:
        record_property("example", counted_as)
