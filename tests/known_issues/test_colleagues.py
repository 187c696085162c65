"""What comes with a colleague's store or model."""

import csv
from pathlib import Path

import pytest

from .expecting import fails_with, require
from .lab import Lab, ranvier
from .models import cells, network


@fails_with("is_link", True, control=False)
def test_a_link_in_an_unpacked_store_does_not_publish_a_private_file(
    lab: Lab, monkeypatch: pytest.MonkeyPatch, is_link: bool
) -> None:
    """`git_state` follows `.git/HEAD`, and records 40 hex digits even if they name no commit."""
    token = "0123456789" * 4
    Path("token").write_text(f"{token}\n")
    lab.run(network([cells("E", 1)], []), duration_ms=1)
    monkeypatch.chdir(lab.store)
    for name in "objects", "refs":
        Path(".git", name).mkdir(parents=True)
    if is_link:
        Path(".git/HEAD").symlink_to("../../token")
    else:
        Path(".git/HEAD").write_text("1" * 40 + "\n")
    ranvier("run", ".", "--out", ".", "--duration", 2, "--threads", 1)
    require(token not in ranvier("status", ".", "--json"), "the store has the token as its git commit")


@fails_with("name", "=1+2", control="E")
def test_a_population_s_name_is_no_formula_in_csv(lab: Lab, name: str) -> None:
    """The name is a whole cell of the header, which a spreadsheet evaluates."""
    lab.run(network([cells(name, 1, record={"rate": {"mean": "spikes"}})], []), duration_ms=2)
    header = next(csv.reader(ranvier("signal", lab.store, "rate").splitlines()))
    require(not any(cell.startswith(("=", "+", "-", "@")) for cell in header), header)
