"""The time step of the last `setup()`, for cell types and sequences. PyNN makes those without a simulator."""

from pyNN.common.control import DEFAULT_TIMESTEP

dt: float = DEFAULT_TIMESTEP
