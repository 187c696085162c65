"""`nest.math`: functions of parameters."""

from ranvier.nest._parameters import Parameter

__all__ = ["cos", "exp", "max", "min", "redraw", "sin"]


def exp(parameter: Parameter) -> Parameter:
    """Return e to this power."""
    return Parameter("exp", parameter)


def sin(parameter: Parameter) -> Parameter:
    """Return the sine."""
    return Parameter("sin", parameter)


def cos(parameter: Parameter) -> Parameter:
    """Return the cosine."""
    return Parameter("cos", parameter)


def min(parameter: Parameter, value: float) -> Parameter:
    """Return the smaller of the two."""
    return Parameter("minimum", parameter, value)


def max(parameter: Parameter, value: float) -> Parameter:
    """Return the greater of the two."""
    return Parameter("maximum", parameter, value)


def redraw(parameter: Parameter, min: float, max: float) -> Parameter:
    """Draw again until the value lies from `min` to `max`."""
    return Parameter("redraw", parameter, min, max)
