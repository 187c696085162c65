"""Commands that believe what they find, where it may not be what the user means."""

import json

from .expecting import fails, require
from .lab import Lab, call, ranvier
from .models import cells, network


@fails
def test_a_fork_whose_parent_has_gone_further_is_refused_or_begins_at_its_end(lab: Lab) -> None:
    """The command cannot tell a resume from an edited script, and only warns."""
    launch = ["run", lab.file_of(network([cells("E", 1)], [])), "--threads", 1]
    fork = [
        *launch,
        "--set",
        "populations.E.params.I_e=900",
        "--from",
        "warm",
        "--duration",
        100,
        "--json",
        "--out",
    ]
    ranvier(*launch, "--out", "warm", "--duration", 5)
    ranvier(*fork, "old")
    ranvier(*launch, "--out", "warm", "--duration", 50)
    fresh = json.loads(ranvier(*fork, "fresh"))
    again = call(*fork, "old")
    require(
        again.returncode != 0 or json.loads(again.stdout)["spike_digest"] == fresh["spike_digest"],
        again.stderr,
    )
