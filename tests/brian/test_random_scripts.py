"""Random scripts give Brian's spikes, times, traces and weights. BRIAN_SEEDS=1000:2000 tries others."""

import os
import pickle
import re
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from tools.simulators.thresholds import move_thresholds

from .comparing import assert_as_in_brian, assert_same, outcome_of, run_script
from .coupled_scripts import CoupledScript
from .exact_scripts import ExactScript
from .random_scripts import Script

SEEDS = range(*map(int, os.environ.get("BRIAN_SEEDS", "0:40").split(":")))


@pytest.mark.parametrize("seed", SEEDS)
def test_a_random_script_gives_what_brian_gives(seed: int) -> None:
    print(text := str(Script(seed)))
    layout: dict[str, Any] = {"ranks": 2, "threads": 2} if seed % 8 == 0 else {}
    assert_as_in_brian(text, **layout)


@pytest.mark.parametrize("seed", SEEDS)
def test_it_does_so_too_with_synapses_that_act_in_every_step(seed: int) -> None:
    print(text := str(CoupledScript(seed)))
    layout: dict[str, Any] = {"ranks": 3, "placement": "interleaved"} if seed % 4 == 0 else {}
    assert_as_in_brian(text, **layout)


@pytest.mark.parametrize("seed", SEEDS[: len(SEEDS) * 3 // 4])
def test_a_circuit_without_leak_has_brians_bits(seed: int) -> None:
    print(text := str(ExactScript(seed)))
    layout: dict[str, Any] = {"ranks": 3, "threads": 2, "placement": "interleaved"} if seed % 8 == 0 else {}
    assert_same(outcome_of(text, **layout), outcome_of(text, "runtime"), is_exact=True)


@pytest.mark.parametrize("seed", SEEDS[: len(SEEDS) // 2])
@pytest.mark.parametrize("writer", [Script, CoupledScript])
def test_it_does_so_too_with_rules_and_other_thresholds(
    writer: type[Script], seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    move_thresholds(monkeypatch, "brian2", seed)
    print(text := str(writer(-1 - seed)))
    # A rule draws other synapses than Brian, and takes other numbers from NumPy's generator.
    text = re.sub(r"(?m)^(S\d)\.connect\(.*", r"\g<0>; seed(2)", text)
    drawn = run_script(text[: re.search(r"(?m)^(store|run)\(", text).start()])  # type: ignore[union-attr]
    pairs = {
        name: (it.i[:].tolist(), it.j[:].tolist()) for name, it in drawn.items() if re.fullmatch(r"S\d", name)
    }
    del drawn

    def listed(call: re.Match[str]) -> str:
        sources, targets = pairs[call[1]]
        return f"{call[1]}.connect({f'i={sources}, j={targets}' if sources else False}); seed(2)"

    assert_same(outcome_of(text), outcome_of(re.sub(r"(?m)^(S\d)\.connect\(.*", listed, text), "runtime"))


AGAIN = """
import pickle, sys
from tests.brian.comparing import outcome_of
scripts = pickle.load(sys.stdin.buffer)
pickle.dump([outcome_of(text, out=out) for text, out in scripts], sys.stdout.buffer)
"""


@pytest.mark.parametrize("seed", SEEDS[::10])
def test_a_script_can_be_run_again_from_its_store_under_another_hash_seed(seed: int, tmp_path: Path) -> None:
    writers = Script, CoupledScript, ExactScript
    scripts = [(str(it(seed + nth)), tmp_path / it.__name__) for nth, it in enumerate(writers)]
    print(*(text for text, _ in scripts), sep="\n\n")
    # Both are fresh processes, since an object that another test has left would change the names in a model.
    first, again = (
        subprocess.run(
            [sys.executable, "-c", AGAIN],
            input=pickle.dumps(scripts),
            stdout=subprocess.PIPE,
            cwd=Path(__file__).parents[2],
            env=os.environ | {"PYTHONHASHSEED": str(hash_seed)},
            check=True,
        )
        for hash_seed in (2 + seed, 1 + seed)
    )
    np.testing.assert_equal(pickle.loads(again.stdout), pickle.loads(first.stdout))
