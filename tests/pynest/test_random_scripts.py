"""Random scripts, with several runs of odd lengths and edits between them. SCRIPTS sets how many."""

import os
from typing import Any

import pytest

from .comparing import Both, assert_same
from .random_scripts import NEURONS, Writer, play

SCRIPTS = int(os.environ.get("SCRIPTS", 60))


def lines_of(seed: int, **kinds: bool) -> list[str]:
    lines = Writer(seed, **kinds).lines
    print(*lines, sep="\n")
    return lines


@pytest.mark.parametrize("seed", range(SCRIPTS))
def test_a_script_gives_nests_answer(both: Both, seed: int) -> None:
    lines = lines_of(seed)
    assert_same(*both(lambda nest: play(nest, lines)), within=1e-6)


@pytest.mark.parametrize("seed", range(SCRIPTS // 3))
def test_so_does_a_wider_one(both: Both, seed: int) -> None:
    lines = lines_of(seed, is_wide=True)
    assert_same(*both(lambda nest: play(nest, lines)), within=1e-6)


@pytest.mark.parametrize("seed", range(SCRIPTS // 3))
def test_a_set_that_changes_nothing_changes_no_bit(nest: Any, seed: int) -> None:
    plain = play(nest, lines := lines_of(seed, has_noise=True))
    nest.ResetKernel()
    assert_same(play(nest, lines, sets_again=True), plain, within=0)


@pytest.mark.parametrize("seed", range(SCRIPTS // 3))
@pytest.mark.parametrize("has_noise", [False, True])
def test_an_unconnected_neighbour_changes_no_result(nest: Any, seed: int, has_noise: bool) -> None:
    plain = play(nest, lines := lines_of(seed, has_noise=has_noise))
    nest.ResetKernel()
    # A larger population gets another draw of its Poisson input.
    assert_same(play(nest, lines, has_neighbour=lambda model: not (has_noise and model in NEURONS)), plain)
