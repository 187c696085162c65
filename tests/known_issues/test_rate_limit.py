"""A run passes its rate limit, and goes on."""

import ranvier as rv

from .expecting import fails_with, refusal, require


@fails_with("given_at_ms", 350, control=200)
def test_a_new_limit_judges_the_whole_stretch_in_which_it_is_given(given_at_ms: float) -> None:
    """The burst lies within the stretch from 200 to 400 ms, and no commit says when its spikes fell."""
    model = rv.Model()
    model.add_population("E", 3, currents=rv.Current(900, start=200, stop=300))
    rv.run(model, "store", given_at_ms, progress=False)
    limited = model.copy().set("rate_limit", 20)
    error = refusal(lambda: rv.run(limited, "store", 400, window=200, progress=False))
    require("above the limit" in error, error)
