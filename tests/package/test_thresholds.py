"""No threshold of size in the fronts escapes the random comparisons."""

import re
from pathlib import Path

import ranvier
from tools.simulators.thresholds import REFUSALS, THRESHOLDS

LIMIT = re.compile(r"\b_?[A-Z_]*(?:MOST|FEW|AT_ONCE|LONGEST|COMPARED|SAMPLED_PAIRS)[A-Z_]*\b(?=[A-Z_, ]* = )")


def test_each_limit_of_a_front_is_moved_by_the_tests_or_only_refuses() -> None:
    package = Path(ranvier.__file__).parent
    files = [file for front in ("nest", "pynn") for file in (package / front).glob("*.py")]
    limits = {f"{it.parent.name}.{it.stem}.{name}" for it in files for name in LIMIT.findall(it.read_text())}
    # One only shortens a printed table. The other is a constant of NEST's own sort, and cannot be moved.
    others = {"nest._synapse_collection._MOST_PRINTED", "nest._order._MOST_SORTED_STABLY"}
    assert limits - others == THRESHOLDS.keys() | REFUSALS
