"""`nest.logic`: a choice between parameters."""

from ranvier.nest._parameters import Parameter

__all__ = ["conditional"]


def conditional(
    condition: Parameter, param_if_true: Parameter | float, param_if_false: Parameter | float
) -> Parameter:
    """Return the first where the condition holds, and the second elsewhere."""
    return Parameter("where", condition, param_if_true, param_if_false)
