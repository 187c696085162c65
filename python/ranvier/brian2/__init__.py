"""A device for Brian 2. After this import, `set_device("ranvier")` has Ranvier simulate a script's network.

Between runs, all state is in Brian's own arrays. Each `run` translates the network into a `Model`, simulates
that, and puts the results back. `_schedule.py` says how Brian's steps map onto those of the engine.
"""

from brian2.devices.device import all_devices

from ranvier.brian2._device import RanvierDevice
from ranvier.brian2._errors import NotSupportedError

__all__ = ["NotSupportedError", "RanvierDevice"]

all_devices["ranvier"] = RanvierDevice()
