"""All that `import ranvier` offers."""

import ranvier.plot as plot
import ranvier.sonata as sonata
import ranvier.spatial as spatial
from ranvier._table import Table
from ranvier.activity import Events, Rates, Samples, Spikes, Voltages
from ranvier.catalog import diff, list_runs, remove, restore
from ranvier.equations import NeuronModel, SynapseModel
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
from ranvier.population import Assembly, Neurons, Population, Selection
from ranvier.reading import Run, open
from ranvier.report import Report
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
from ranvier.signals import BinnedSignal
from ranvier.simulation import Simulation
from ranvier.statistics import Statistics
from ranvier.stimulation import Stimulation
from ranvier.stimulus import (
    Current,
    GaussianNoise,
    OrnsteinUhlenbeck,
    Poisson,
    Sampled,
    Schedule,
    Signal,
    Sine,
)
from ranvier.sweeps import sweep
from ranvier.values import Exponential, Gamma, LogNormal, NeuronValue, Normal, Uniform, Value
from ranvier.weights import WeightHistograms, WeightTraces

__all__ = [
    "AllToAll",
    "Assembly",
    "BinnedSignal",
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
    "GaussianNoise",
    "Job",
    "Layout",
    "LogNormal",
    "Model",
    "ModelError",
    "NeuronModel",
    "NeuronValue",
    "Neurons",
    "NoRunError",
    "Normal",
    "OneToOne",
    "Options",
    "OrnsteinUhlenbeck",
    "PairwiseBernoulli",
    "Poisson",
    "Population",
    "RanvierError",
    "Rates",
    "Report",
    "Rule",
    "Run",
    "RunError",
    "RunawayError",
    "Sampled",
    "Samples",
    "Schedule",
    "Selection",
    "Signal",
    "Simulation",
    "Sine",
    "Spikes",
    "Statistics",
    "Stimulation",
    "StoppedError",
    "StoreError",
    "StoreUnavailableError",
    "SynapseModel",
    "Synapses",
    "Table",
    "Timing",
    "Uniform",
    "UnknownNameError",
    "UsageError",
    "Value",
    "Voltages",
    "WeightHistograms",
    "WeightTraces",
    "Window",
    "diff",
    "list_runs",
    "open",
    "plan",
    "plot",
    "remove",
    "restore",
    "run",
    "sonata",
    "spatial",
    "start",
    "sweep",
]
