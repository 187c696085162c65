"""Text from a model, a store or a file's name steers no terminal, and is no formula to a spreadsheet."""

import csv
import json
import traceback
from collections.abc import Callable, Sequence
from pathlib import Path

import pytest
from known_issues.lab import QUIET, Lab, call, ranvier
from known_issues.models import firing, network, pair

import ranvier as rv

RED = "red\x1b[31m\x9b"
SPELT = "red\\u001b[31m\\u009b"


@pytest.mark.parametrize(
    "refused",
    [
        lambda: rv.Model().add_population(RED, 1),
        lambda: rv.Model.from_dict({"populations": [], RED: 1}),
        lambda: rv.Model.load(f"{RED}.json"),
        lambda: rv.open(RED),
        lambda: rv.run(rv.Model.from_dict(pair(20)), "s3:/" + RED, 1, **QUIET),
    ],
)
def test_an_error_spells_out_the_escapes_of_a_name(refused: Callable[[], object]) -> None:
    with pytest.raises((rv.RanvierError, OSError)) as caught:
        refused()
    shown = "".join(traceback.format_exception(caught.value))
    assert "red" in str(caught.value)
    assert not {"\x1b", "\x9b"} & set(shown + getattr(caught.value, "message", ""))


def test_so_does_the_command(lab: Lab) -> None:
    lab.run(pair(20) | {"name": RED}, "--note", RED, duration_ms=1)
    for words in ["status", lab.store], ["list", "."], ["spikes", RED]:
        done = call(*words)
        assert SPELT in done.stdout + done.stderr
        assert "\x1b" not in done.stdout + done.stderr
    assert "'red\\u000d\\u009b'" in call("status", "store", "red\r\x9b").stderr


def test_no_cell_of_a_sweep_s_table_is_a_formula() -> None:
    names = ["=1+2", "@x", "-1+2", RED, "sum"]
    vary: dict[str, Sequence[object]] = {"name": names, "populations.A.params.I_e": [-1.5]}
    for _ in range(2):
        table = rv.sweep(rv.Model.from_dict(pair(20)), "sweep", 1, vary=vary, cores=1, **QUIET)
    assert table.column("name") == names
    with Path("sweep/results.csv").open(newline="") as file:
        rows = list(csv.DictReader(file))
    assert [row["name"] for row in rows] == ["'=1+2", "'@x", "'-1+2", SPELT, "sum"]
    assert {row["populations.A.params.I_e"] for row in rows} == {"-1.5"}
    # The second sweep has known the first table for its own.
    assert [it.name for it in Path("sweep").glob("*.csv")] == ["results.csv"]


def test_nor_is_the_name_of_a_signal_s_column(lab: Lab) -> None:
    record = {"rate": {"mean": "spikes", "bin": 1}}
    lab.run(network([firing(name, 1, record=record) for name in ("=A1", 'a,"b"')], []), duration_ms=1)
    assert json.loads(ranvier("status", lab.store, "--json"))["rates_hz"].keys() == {"=A1", 'a,"b"'}
    assert ranvier("signal", lab.store, "rate").splitlines()[0] == 'step,time_ms,\'=A1,"a,""b"""'
