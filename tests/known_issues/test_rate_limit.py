"""Where the count of the rate limit begins."""

from pathlib import Path

import ranvier as rv

from .expecting import fails_with, refusal, require


@fails_with("earlier_window", 300, control=100)
def test_a_new_limit_counts_unrecorded_spikes_of_its_first_window(
    tmp_path: Path, earlier_window: float
) -> None:
    """The burst is in the window from 200 to 400 ms, and may be in a commit that began before that."""

    def run(until: float, window: float, rate_limit: float | None) -> None:
        model = rv.Model("cells", rate_limit=rate_limit)
        model.add_population("E", 3, currents=rv.Current(900, start=200, stop=300), record={"spikes": False})
        rv.run(model, tmp_path / "store", until, window=window, threads=1, progress=False)

    run(350, earlier_window, None)
    said = refusal(lambda: run(400, 200, 20))
    require("above the limit" in said, "the run passed its limit and finished")
