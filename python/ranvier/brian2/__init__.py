"""A device for Brian 2. After this import, `set_device("ranvier")` has Ranvier simulate a script's network.

Between runs, all state is in Brian's own arrays. Each `run` translates the network into a `Model`, simulates
that, and puts the results back. `_schedule.py` says how Brian's steps map onto those of the engine.
"""

import brian2
from brian2.devices.device import all_devices

from ranvier.brian2._errors import NotSupportedError

# The device relies on the insides of Brian, which change between versions. The tests run this one.
if not brian2.__version__.startswith("2.9."):
    raise NotSupportedError(
        f"the device is made for Brian 2.9, and this is Brian {brian2.__version__}; "
        'install that version with: pip install "brian2==2.9.*" "numpy<2.3"'
    )

from ranvier.brian2._device import RanvierDevice

__all__ = ["NotSupportedError", "RanvierDevice"]

all_devices["ranvier"] = RanvierDevice()
