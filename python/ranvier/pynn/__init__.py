"""Ranvier as a backend of PyNN: `import ranvier.pynn as sim`.

A script's populations and projections are only noted as it makes them. Each `run()` turns them into a
model, and continues a `ranvier.Simulation` with it. `docs/pynn.md` says what is supported.
"""

import sys

try:
    from pyNN import errors, random, space
except ModuleNotFoundError as error:
    raise ModuleNotFoundError("this needs PyNN: pip install 'PyNN==0.13.*'", name="pyNN") from error
from pyNN.connectors import *
from pyNN.network import Network
from pyNN.parameters import Sequence
from pyNN.random import GSLRNG, NumpyRNG, RandomDistribution
from pyNN.recording import get_io
from pyNN.space import Space
from pyNN.standardmodels import StandardCellType

from ranvier.pynn import guards
from ranvier.pynn.cells import *
from ranvier.pynn.composed import *
from ranvier.pynn.control import *
from ranvier.pynn.differences import DifferenceWarning
from ranvier.pynn.distributions import NativeRNG
from ranvier.pynn.electrodes import ACSource, DCSource, NoisyCurrentSource, StepCurrentSource
from ranvier.pynn.populations import Assembly, Population, PopulationView
from ranvier.pynn.projections import Projection
from ranvier.pynn.sources import *
from ranvier.pynn.synapses import *
from ranvier.pynn.unsupported import *

guards.install()

# PyNN's `get_simulator`, and many scripts, look for a backend below `pyNN`.
sys.modules["pyNN.ranvier"] = sys.modules[__name__]


def list_standard_models() -> list[str]:
    """Return the names of the cell types that can be used."""
    return [name for name, it in globals().items() if hasattr(it, "native_entry")]
