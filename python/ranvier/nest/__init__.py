"""NEST 3's interface on Ranvier: `import ranvier.nest as nest`.

Nodes and connections are only noted as a script makes them. The first `Simulate` turns them into a model for
a `ranvier.Simulation`, and later changes reach that as edits. `docs/from-nest.md` says what is supported.
"""

import sys
from types import ModuleType
from typing import Any

from ranvier import _text
from ranvier.nest import logic, math, random, raster_plot, spatial, spatial_distributions, voltage_trace
from ranvier.nest._building import *
from ranvier.nest._control import *
from ranvier.nest._control import GetKernelStatus
from ranvier.nest._differences import DifferenceWarning
from ranvier.nest._errors import NESTError, NESTErrors, Unsupported, UnsupportedAttribute, unknown
from ranvier.nest._geometry import Mask
from ranvier.nest._kernel import VerbosityLevel
from ranvier.nest._kernel import kernel as _the_kernel
from ranvier.nest._layer_plots import *
from ranvier.nest._layers import *
from ranvier.nest._node_collection import NodeCollection, to_json
from ranvier.nest._outputs import NEST_VERSION as __version__
from ranvier.nest._parameters import Parameter
from ranvier.nest._syn_spec import CollocatedSynapses
from ranvier.nest._synapse_collection import SynapseCollection

_NEAREST = {
    "Disconnect": "set the weights to 0",
    "SonataNetwork": "use ranvier.sonata.load",
    "TripartiteConnect": "it has no astrocytes, so use Connect",
    "EnableStructuralPlasticity DisableStructuralPlasticity": "connect all candidates, and set their weights",
    "ll_api sli_func sli_run sr": "it has no SLI, so use the functions of PyNEST",
    "visualization": "use PlotLayer, or ranvier.plot",
    "help helpdesk": "use Python's own help",
}


def __getattr__(name: str) -> Any:
    if name == "kernel_status":
        return GetKernelStatus()
    if name in _the_kernel.names():
        return _the_kernel.get(name)
    advice = next((it for names, it in _NEAREST.items() if name in names.split()), None)
    advice = advice or unknown("name", name, [*globals(), *_the_kernel.names()])
    raise UnsupportedAttribute(f"Ranvier does not support nest.{name}; {advice}")


class _Module(ModuleType):
    """Passes `nest.resolution = 0.1` and the like on to the kernel."""

    def __setattr__(self, name: str, value: Any) -> None:
        if name.startswith("_") or name in vars(self):
            super().__setattr__(name, value)
        else:
            _the_kernel.set({name: value})


sys.modules[__name__].__class__ = _Module

# A script's other files say `import nest`, and `import nest.raster_plot` would even bind the name anew.
if sys.modules.setdefault("nest", sys.modules[__name__]) is sys.modules[__name__]:
    for _it in logic, math, random, raster_plot, spatial, spatial_distributions, voltage_trace:
        sys.modules[_it.__name__.removeprefix("ranvier.")] = _it
else:
    _text.warn("NEST itself was imported before, so `import nest` does not give Ranvier", stacklevel=2)
