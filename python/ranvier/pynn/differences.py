"""Where NEST's backend departs from PyNN's own definitions. Ranvier follows those, and says so at the call.

Each has a row in the last table of "Where it differs from NEST" in `docs/pynn.md`.
"""

from __future__ import annotations

import inspect
from collections.abc import Collection
from enum import Enum
from typing import Any

import numpy as np
from pyNN import common
from pyNN.standardmodels import cells, synapses

from ranvier import _text


class DifferenceWarning(UserWarning):
    """The script gets what PyNN defines, and would get something else with NEST's backend."""


class Difference(Enum):
    """One row of that table.

    Attributes:
        ours: What Ranvier does.
        theirs: What NEST's backend does in its place.
    """

    CHANGE = (
        "a change between runs acts at the time that `get_current_time` tells",
        "acts one `min_delay` later, or two for a source of spikes or current",
    )
    POISSON_SPAN = (
        "a `SpikeSourcePoisson` fires from its `start` for its `duration`",
        "begins and ends more than 1 ms later",
    )
    LATE_ARRAY = (
        "a `SpikeSourceArray` fires at its times",
        "fires later if `setup` has no `min_delay` and all delays are longer than a step",
    )
    INITIAL_VOLTAGE = "an `IF_curr_delta` begins at its initial `v`", "always begins at -70 mV"
    INITIAL_UNITS = "initial conductances and currents are in µS and nA", "takes them for nS and pA"
    NO_POTENTIATION = "STDP with an `A_plus` of 0 depresses", "does not learn"
    NEW_A_PLUS = "setting `A_plus` leaves `A_minus` as it is", "changes it in proportion"
    NEW_CAPACITANCE = (
        "setting `cm` leaves `tau_m` as it is",
        "changes it in proportion if the cell has conductances",
    )
    NEW_START = "setting a source's `start` leaves its `duration` as it is", "keeps its end"
    NEW_DEAD_TIME = (
        "a new `tau_refrac` between runs leaves a source's `rate` as it is",
        "keeps the old dead time, and so misses the rate",
    )
    BOUND_IN_MV = (
        "STDP's `w_max` is in mV onto `Izhikevich` and `IF_curr_delta`",
        "takes it for 1,000 times as much",
    )
    GUTIG = "`GutigWeightDependence` has the exponents that it is given", "always takes 0.5"
    ASSEMBLY = (
        "an assembly connects the cells that it has, in its order",
        "may take other cells or values if it has views, or populations out of the order of their ids",
    )
    CELL_VALUE = "a cell's `set_initial_value` sets that variable", "ignores it"
    CLEARED = (
        "the samples after `get_data(clear=True)` begin with that of the present time",
        "has one row less",
    )
    RECORDED_AGAIN = "`record(None)` keeps the spikes so far for a later `record`", "forgets them"

    def __init__(self, ours: str, theirs: str) -> None:
        self.ours, self.theirs = ours, theirs

    def report(self) -> None:
        """Warn at the line of the script, however deep in PyNN or in this package the call is."""
        frame, level = inspect.currentframe(), 1
        while frame and frame.f_globals.get("__name__", "").startswith(("ranvier.", "pyNN.")):
            frame, level = frame.f_back, level + 1
        _text.warn(f"{self.ours}, where NEST's backend {self.theirs}", level, DifferenceWarning)


def check_parameters(some: Any, names: Collection[str], *, is_new: bool, has_run: bool) -> None:
    """Check these parameters of a population or a view, which have just been given."""
    celltype, values = some.celltype, some.whole.parameters
    if isinstance(celltype, cells.SpikeSourcePoisson):
        spans = {"start", "duration"}.intersection(names)
        if any((values[it][some.indices] != celltype.default_parameters[it]).any() for it in spans):
            Difference.POISSON_SPAN.report()
    if is_new:
        return
    if "start" in names and "duration" not in names:
        Difference.NEW_START.report()
    if "cm" in names and "tau_m" not in names and "tau_m" in values and celltype.conductance_based:
        Difference.NEW_CAPACITANCE.report()
    if "tau_refrac" in names and has_run and isinstance(celltype, cells.SpikeSourcePoissonRefractory):
        Difference.NEW_DEAD_TIME.report()


def check_variable(name: str, values: Any) -> None:
    """Check the values that `initialize` gives to a variable."""
    if name.startswith(("gsyn_", "isyn_")) and np.any(values):
        Difference.INITIAL_UNITS.report()


def check_projection(projection: Any) -> None:
    """Check a new one."""
    for end in (it for it in (projection.pre, projection.post) if isinstance(it, common.Assembly)):
        has_views = any(isinstance(it, common.PopulationView) for it in end.populations)
        if has_views or (np.diff([int(it.first_id) for it in end.populations]) < 0).any():
            Difference.ASSEMBLY.report()
    if isinstance(projection.synapse_type, synapses.STDPMechanism):
        celltypes = [it.celltype for it in getattr(projection.post, "populations", [projection.post])]
        if any(isinstance(it, cells.Izhikevich | cells.IF_curr_delta) for it in celltypes):
            Difference.BOUND_IN_MV.report()


def check_learning(name: str, values: Any) -> None:
    """Check the values of one parameter of STDP."""
    if name == "A_plus" and np.any(values == 0):
        Difference.NO_POTENTIATION.report()
    if name in ("mu_plus", "mu_minus") and np.any(values != 0.5):
        Difference.GUTIG.report()


def check_first_run(populations: list[Any], *, has_longer_min_delay: bool) -> None:
    """Check a network at time 0. If `setup` got no `min_delay`, that may have grown beyond a step."""
    for it in populations:
        if isinstance(it.celltype, cells.SpikeSourceArray) and has_longer_min_delay:
            Difference.LATE_ARRAY.report()
        if isinstance(it.celltype, cells.IF_curr_delta) and (it.first_values["v"] != -70).any():
            Difference.INITIAL_VOLTAGE.report()
