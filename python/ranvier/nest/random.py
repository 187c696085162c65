"""`nest.random`: values that are drawn for each node or synapse."""

from ranvier.nest._errors import NESTErrors
from ranvier.nest._parameters import Parameter

__all__ = ["exponential", "lognormal", "normal", "uniform", "uniform_int"]


def uniform(min: float = 0.0, max: float = 1.0) -> Parameter:
    """Draw evenly from `min` to `max`."""
    _require_positive("max - min", max - min)
    return Parameter("uniform", min, max)


def uniform_int(max: int) -> Parameter:
    """Draw a whole number from 0 to `max - 1`."""
    _require_positive("max", max)
    return Parameter("integers", max)


def normal(mean: float = 0.0, std: float = 1.0) -> Parameter:
    """Draw from a Gaussian."""
    # Releases of NEST differ on whether they take a deviation of 0, and scripts give it to empty projections.
    if std == 0:
        return Parameter("positive", mean)
    _require_positive("std", std)
    return Parameter("normal", mean, std)


def exponential(beta: float = 1.0) -> Parameter:
    """Draw from the exponential distribution with the mean `beta`."""
    _require_positive("beta", beta)
    return Parameter("exponential", beta)


def lognormal(mean: float = 0.0, std: float = 1.0) -> Parameter:
    """Draw exp(x), where x is Gaussian."""
    _require_positive("std", std)
    return Parameter("lognormal", mean, std)


def _require_positive(name: str, value: float) -> None:
    if not value > 0:
        raise NESTErrors.BadProperty(f"{name} of this distribution is {value}, and must be above 0")
