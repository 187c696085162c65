"""What comes with a colleague's store or model."""

import csv
from pathlib import Path

import pytest

import ranvier as rv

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


def record_signal(lab: Lab, population: str, signal: str) -> None:
    lab.run(network([cells(population, 1, record={signal: {"mean": "spikes"}})], []), duration_ms=2)


@fails_with("name", "rate\x1b]0;title\x07", control="rate")
def test_a_signal_s_name_cannot_command_the_terminal_through_python(lab: Lab, name: str) -> None:
    """`SignalSeries::table` lists names as they are. Only the command spells control characters out."""
    record_signal(lab, "E", name)
    with pytest.raises(rv.RanvierError, match="no signal") as raised:
        rv.open(lab.store).signal("other")
    require(str(raised.value).isprintable(), ascii(raised.value))


@fails_with("name", "=1+2", control="E")
def test_a_population_s_name_is_no_formula_in_csv(lab: Lab, name: str) -> None:
    """The name is a whole cell of the header, which a spreadsheet evaluates."""
    record_signal(lab, name, "rate")
    header = next(csv.reader(ranvier("signal", lab.store, "rate").splitlines()))
    require(not any(cell.startswith(("=", "+", "-", "@")) for cell in header), header)
