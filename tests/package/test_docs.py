import re

import pytest

from tools.docs import pages

from .support import ROOT


@pytest.mark.parametrize(
    "page",
    [
        "../README.md",
        "index.md",
        "tutorial.md",
        "from-nest.md",
        "from-brian.md",
        "neuron-models.md",
        "equations.md",
        "changes.md",
        "closed-loops.md",
        "pynn.md",
        "space.md",
        "plasticity.md",
        "short-term.md",
        "synapses.md",
        "statistics.md",
        "signals.md",
        "sweeps.md",
        "runs.md",
    ],
)
def test_the_code_on_a_page_runs(page: str) -> None:
    """All but the blocks with a title, which need a cluster or NEST."""
    path = ROOT / "docs" / page
    text = path.read_text()
    blocks = list(re.finditer(r"^```python\n(.*?)^```$", text, re.MULTILINE | re.DOTALL))
    assert blocks
    names: dict[str, object] = {}
    for block in blocks:
        exec(compile("\n" * text.count("\n", 0, block.start(1)) + block[1], path, "exec"), names)


def test_the_pages_show_the_figures_that_were_measured() -> None:
    """If this fails, put the change into docs/measurements.toml, and run `make pages`."""
    tables = pages.read_tables()
    for page in pages.pages():
        assert page.read_text() == pages.filled_in(page, tables), page
    shown = {block[2] for page in pages.pages() for block in pages.BLOCK.finditer(page.read_text())}
    assert shown == set(tables)
