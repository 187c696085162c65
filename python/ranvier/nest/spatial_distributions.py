"""`nest.spatial_distributions`: profiles of distance. `ranvier.spatial` has the same ones."""

from ranvier.nest._parameters import Parameter

__all__ = ["exponential", "gabor", "gamma", "gaussian", "gaussian2D"]


def exponential(x: Parameter, beta: float = 1.0) -> Parameter:
    """Return `exp(-x / beta)`."""
    return Parameter("exponential_profile", x, beta)


def gaussian(x: Parameter, mean: float = 0.0, std: float = 1.0) -> Parameter:
    """Return a bell whose peak is 1."""
    return Parameter("gaussian_profile", x, mean, std)


def gaussian2D(
    x: Parameter,
    y: Parameter,
    mean_x: float = 0.0,
    mean_y: float = 0.0,
    std_x: float = 1.0,
    std_y: float = 1.0,
    rho: float = 0.0,
) -> Parameter:
    """Return a bell over two axes."""
    return Parameter("gaussian2D_profile", x, y, mean_x, mean_y, std_x, std_y, rho)


def gamma(x: Parameter, kappa: float = 1.0, theta: float = 1.0) -> Parameter:
    """Return the density of a gamma distribution."""
    return Parameter("gamma_profile", x, kappa, theta)


def gabor(
    x: Parameter,
    y: Parameter,
    theta: float = 0.0,
    gamma: float = 1.0,
    std: float = 1.0,
    lam: float = 1.0,
    psi: float = 0.0,
) -> Parameter:
    """Return a Gabor patch without its negative stripes."""
    return Parameter("gabor_profile", x, y, theta, gamma, std, lam, psi)
