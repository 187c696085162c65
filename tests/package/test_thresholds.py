"""No threshold of size in the fronts escapes the random comparisons."""

import re
from pathlib import Path

import ranvier
from tools.simulators.thresholds import REFUSALS, THRESHOLDS

# The names in a line that gives constants of a module plain numbers.
NUMBERS = re.compile(r"^([A-Z_][A-Z_, ]*) = \d[\d_*,. ]*$", re.MULTILINE)

# These choose no code by the size of a script.
OTHERS = {
    "brian2._distributions._NORMAL_REACH",
    "brian2._running._PARTS_OF_A_REPORT",
    "brian2._streams._STREAMS_OF_A_TASK",
    "nest._difference_checks._LAZY_SILENCE_MS",
    "nest._difference_checks._LONGEST_SHORT_CLAMP",
    "nest._network.NEVER",
    "nest._network._NESTS_SEED",
    "nest._order._MOST_SORTED_STABLY",
    "nest._synapse_collection._MOST_PRINTED",
    "nest._weight_recorders._NO_NUMBER",
    "nest._weights._ROOM_TO_GROW",
    "pynn.distributions._NORMAL_REACH",
    "pynn.distributions._WIDEST_LOGNORMAL",
    "pynn.segment._SEGMENTS_OF_A_TRIAL",
    "pynn.translation._NOTICEABLE_SPIKES_A_STEP",
    "pynn.wiring._CHECKED_DRAWS",
}


def test_each_limit_of_a_front_is_moved_by_the_tests_or_only_refuses() -> None:
    package = Path(ranvier.__file__).parent
    files = [file for front in ("brian2", "nest", "pynn") for file in (package / front).glob("*.py")]
    limits = {
        f"{it.parent.name}.{it.stem}.{name}"
        for it in files
        for names in NUMBERS.findall(it.read_text())
        for name in names.split(", ")
    }
    assert limits == THRESHOLDS.keys() | REFUSALS | OTHERS
