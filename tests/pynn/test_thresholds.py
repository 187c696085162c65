"""Random scripts give the same results on both sides of each threshold of size."""

import numpy as np
import pytest
from random_scripts import Script
from test_random_scripts import SEEDS
from test_random_scripts import test_a_script_gives_nests_results as compare_with_nest

import ranvier.pynn
from tools.simulators.thresholds import move_thresholds


@pytest.mark.parametrize("seed", SEEDS)
def test_a_script_gives_nests_results(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    move_thresholds(monkeypatch, "pynn", seed)
    compare_with_nest(seed)


@pytest.mark.parametrize("seed", SEEDS[::2])
def test_a_noisy_script_keeps_its_bits(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    usual = Script(ranvier.pynn, seed, is_noisy=True).run()
    move_thresholds(monkeypatch, "pynn", seed)
    np.testing.assert_equal(Script(ranvier.pynn, seed, is_noisy=True).run(), usual)
