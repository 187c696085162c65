"""Where the count of the rate limit begins."""

from pathlib import Path

import pytest

import ranvier as rv

from .expecting import fails, require
from .lab import Lab, call
from .models import cells, network


@pytest.mark.parametrize("earlier_window", [pytest.param(100, id="control"), pytest.param(300, marks=fails)])
def test_a_new_limit_counts_all_spikes_of_its_first_window(tmp_path: Path, earlier_window: float) -> None:
    """The burst is in the window from 200 to 400 ms, and may be in a commit that began before that."""

    def run(until: float, window: float, rate_limit: float | None) -> None:
        model = rv.Model("cells", rate_limit=rate_limit)
        model.add_population("E", 3, currents=rv.Current(900, start=200, stop=300))
        rv.run(model, tmp_path / "store", until, window=window, threads=1, progress=False)

    run(350, earlier_window, None)
    said = ""
    try:
        run(400, 200, 20)
    except rv.RanvierError as error:
        said = str(error)
    require("above the limit" in said, "the run passed its limit and finished")


@pytest.mark.parametrize("stage_ms", [pytest.param(20, id="control"), pytest.param(5, marks=fails)])
def test_short_stages_do_not_take_a_run_that_ran_away_any_further(lab: Lab, stage_ms: int) -> None:
    """Each change begins the count anew, and one spike a neuron is never too many."""
    model = {**network([cells("E", 3, params={"I_e": 900})], []), "rate_limit": 20}
    launch = ["run", lab.file_of(model), "--out", lab.store, "--threads", 1]
    assert "above the limit" in call(*launch, "--duration", 80).stderr
    codes = (
        call(
            *launch,
            "--change-at",
            ms,
            f"--set=populations.E.params.I_e={821 + ms}",
            "--duration",
            ms + stage_ms,
        ).returncode
        for ms in range(80, 200, stage_ms)
    )
    require(any(codes), "it went on at far above its limit")
