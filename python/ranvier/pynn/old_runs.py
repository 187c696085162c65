"""A script that goes on with a run of numerics 7 has to make the models that it made then.

Where later numerics give other last bits or other, equally valid draws, the code asks `is_resumed`. A script
whose results were wrong makes another model all the same, which its store refuses.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from ranvier._fronts import portable_names

# Whether the store of the last `setup()` has such a run. PyNN draws and computes values without a simulator.
is_resumed = False
# Whether models are spelt as for such a run. With `overwrite` they are, if the script begins as that did.
has_old_spelling = False


def call(function: Callable[..., Any], *arguments: Any) -> Any:
    """Call a script's function so that it is portable, unless its run began with NumPy's bits."""
    return function(*arguments) if is_resumed else portable_names.call(function, *arguments)
