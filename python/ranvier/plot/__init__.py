"""Matplotlib pictures of a run, like those of `ranvier report`.

Each function draws on the axes that it is given, or on a new figure, and returns the axes.
"""

from ranvier.plot._activity import raster, rates, samples, signal, voltages
from ranvier.plot._effort import recoveries, timing
from ranvier.plot._space import connections, sheet
from ranvier.plot._wiring import wiring

__all__ = [
    "connections",
    "raster",
    "rates",
    "recoveries",
    "samples",
    "sheet",
    "signal",
    "timing",
    "voltages",
    "wiring",
]
