import re
import time
from functools import partial
from typing import Any

import pytest

import ranvier as rv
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
        "coupling.md",
        "statistics.md",
        "signals.md",
        "sweeps.md",
        "runs.md",
        "guarantees.md",
    ],
)
def test_the_code_on_a_page_runs(page: str) -> None:
    """All but the blocks with a title, which need a cluster or NEST."""
    names_after(page)


def names_after(page: str) -> dict[str, Any]:
    path = ROOT / "docs" / page
    text = path.read_text()
    blocks = list(re.finditer(r"^```python\n(.*?)^```$", text, re.MULTILINE | re.DOTALL))
    assert blocks
    names: dict[str, Any] = {}
    for block in blocks:
        exec(compile("\n" * text.count("\n", 0, block.start(1)) + block[1], path, "exec"), names)
    return names


def test_the_format_s_own_reader_gives_the_spikes_of_a_run_whose_neurons_have_moved() -> None:
    model = rv.Model()
    cells = model.add_population("E", 200, poisson=rv.Poisson(8000, 20))
    cells.record_signal("rate", mean="spikes")[:2].record(["V_m", "I_syn_ex"], interval=10)
    options: dict[str, Any] = {
        "machines": 2,
        "placement": "interleaved",
        "threads": 1,
        "address": "127.0.0.1",
    }
    launch = partial(rv.start, model, "run", 1e8, window=1e8, **options)
    jobs, run = [launch(), launch()], rv.open("run", wait=True)
    while not any(it["simulated_ms"] for it in run.status()["machines"]):
        time.sleep(0.02)
    jobs.append(launch())
    while run.status()["working_machines"] < 3:
        time.sleep(0.02)
    for job in jobs:
        job.stop()
    reader, spikes = names_after("store-format.md"), run.spikes()
    assert any("epoch" in part for it in reader["windows"]("run") for share in it["shares"] for part in share)
    assert list(reader["spikes"]("run")) == list(zip(spikes.steps, spikes.neurons, strict=True))


def test_the_pages_show_the_figures_that_were_measured() -> None:
    """If this fails, put the change into docs/measurements.toml, and run `make pages`."""
    tables = pages.read_tables()
    for page in pages.pages():
        assert page.read_text() == pages.filled_in(page, tables), page
    shown = {block[2] for page in pages.pages() for block in pages.BLOCK.finditer(page.read_text())}
    assert shown == set(tables)
