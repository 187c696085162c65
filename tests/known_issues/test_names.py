"""Names that reach a terminal or a spreadsheet as they are."""

from pathlib import Path

import ranvier as rv

from .expecting import fails_with, refusal, require
from .lab import QUIET
from .models import pair


@fails_with("name", "red\x1b[31m", control="")
def test_a_refused_name_is_shown_without_its_escapes(name: str) -> None:
    said = refusal(lambda: rv.Model().add_population(name, 1))
    assert "printable" in said
    require("\x1b" not in said, repr(said))


@fails_with("name", "=1+2", control="sum")
def test_no_cell_of_a_sweep_s_table_is_a_formula(name: str) -> None:
    rv.sweep(rv.Model.from_dict(pair(20)), "sweep", 1, vary={"name": [name]}, cores=1, **QUIET)
    table = Path("sweep/results.csv").read_text()
    assert name in table
    require("\n=" not in table, table)
