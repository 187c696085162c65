"""A machine that comes late joins a run that is under way."""

import pytest
from known_issues.lab import Lab
from known_issues.models import driven, network, synapses


@pytest.mark.parametrize("window_ms", [None, 1, 0.1])
def test_a_machine_joins_however_short_the_windows(lab: Lab, window_ms: float | None) -> None:
    """With the shortest windows, the leader always has one to commit."""
    model = network([driven("E", 100)], [synapses("E", "E", 10)])
    lab.run(model, duration_ms=1)
    options = ["--machines", 2, "--placement", "interleaved", "--no-replan"]
    options += ["--window", window_ms] if window_ms else []
    first = lab.launch(model, *options)
    lab.wait_for(lambda: first.reached_ms() > 1)
    second = lab.launch(model, *options)
    lab.wait_for(lambda: second.says("waiting to join") or second.reached_ms())
    commits = len(lab.records("commit"))

    def has_joined() -> bool:
        return any("joined" in it["plan"]["reason"] for it in lab.records("epoch"))

    lab.wait_for(lambda: has_joined() or len(lab.records("commit")) > commits + 300)
    assert has_joined(), "300 windows were committed without the machine"
