"""What comes with a colleague's store or model."""

from pathlib import Path

import pytest
from known_issues.lab import Lab, ranvier
from known_issues.models import cells, network


def test_a_link_in_an_unpacked_store_does_not_publish_a_private_file(
    lab: Lab, monkeypatch: pytest.MonkeyPatch
) -> None:
    token = "0123456789" * 4
    Path("token").write_text(f"{token}\n")
    lab.run(network([cells("E", 1)], []), duration_ms=1)
    monkeypatch.chdir(lab.store)
    for name in "objects", "refs":
        Path(".git", name).mkdir(parents=True)
    Path(".git/HEAD").symlink_to("../../token")
    ranvier("run", ".", "--out", ".", "--duration", 2, "--threads", 1)
    assert token not in ranvier("status", ".", "--json")


def test_a_population_s_name_is_no_formula_in_csv(lab: Lab) -> None:
    named = [cells(name, 1, record={"rate": {"mean": "spikes"}}) for name in ("=1+2", "E")]
    lab.run(network(named, []), duration_ms=2)
    assert ranvier("signal", lab.store, "rate").splitlines()[0] == "step,time_ms,'=1+2,E"
