"""All that `import ranvier` offers."""

import ranvier.plot as plot
from ranvier.activity import Events, Rates, Spikes, Voltages
from ranvier.errors import (
    DamagedStoreError,
    DifferentRunError,
    ModelError,
    NoRunError,
    RanvierError,
    RunawayError,
    RunError,
    StoppedError,
    StoreError,
    StoreUnavailableError,
    UnknownNameError,
    UsageError,
)
from ranvier.history import Epoch, Timing, Window
from ranvier.job import Job
from ranvier.launch import Layout, Options, plan, run, start
from ranvier.model import Connectivity, Model, Synapses
from ranvier.population import Population, Selection
from ranvier.reading import Run, open
from ranvier.rules import (
    AllToAll,
    FixedIndegree,
    FixedOutdegree,
    FixedTotalNumber,
    FromArrays,
    FromParquet,
    OneToOne,
    PairwiseBernoulli,
    Rule,
)
from ranvier.values import Current, Exponential, Gamma, LogNormal, Normal, Poisson, Schedule, Uniform, Value

__all__ = [
    "AllToAll",
    "Connectivity",
    "Current",
    "DamagedStoreError",
    "DifferentRunError",
    "Epoch",
    "Events",
    "Exponential",
    "FixedIndegree",
    "FixedOutdegree",
    "FixedTotalNumber",
    "FromArrays",
    "FromParquet",
    "Gamma",
    "Job",
    "Layout",
    "LogNormal",
    "Model",
    "ModelError",
    "NoRunError",
    "Normal",
    "OneToOne",
    "Options",
    "PairwiseBernoulli",
    "Poisson",
    "Population",
    "RanvierError",
    "Rates",
    "Rule",
    "Run",
    "RunError",
    "RunawayError",
    "Schedule",
    "Selection",
    "Spikes",
    "StoppedError",
    "StoreError",
    "StoreUnavailableError",
    "Synapses",
    "Timing",
    "Uniform",
    "UnknownNameError",
    "UsageError",
    "Value",
    "Voltages",
    "Window",
    "open",
    "plan",
    "plot",
    "run",
    "start",
]
