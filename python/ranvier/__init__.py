"""Ranvier simulates very large spiking networks, on one machine or many.

Describe a network with `Model`, simulate it with `run`, and read the `Run` that you get, now or after `open`.
Units are NEST's: ms, mV, pA, pF and Hz.
"""

from ranvier import _native

__version__ = _native.VERSION

# The command imports this file too, and has no use for NumPy. So the rest waits until it is asked for.
TYPE_CHECKING = False
if TYPE_CHECKING:
    from ranvier._api import *  # noqa: F403
else:

    def __getattr__(name):
        # `from ranvier import _private` asks here before it looks for a module.
        if not name.startswith("_") or name == "__all__":
            from ranvier import _api

            if name == "__all__" or name in _api.__all__:
                return getattr(_api, name)
        raise AttributeError(f"module 'ranvier' has no attribute {name!r}")

    def __dir__():
        return [*__getattr__("__all__"), "__version__"]
