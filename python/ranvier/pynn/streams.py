"""From a script's generators to the streams that key what the ranks draw."""

from __future__ import annotations

from collections import Counter
from copy import copy, deepcopy
from typing import Any

from pyNN import connectors, random
from pyNN.parameters import larray
from pyNN.random import NumpyRNG

from ranvier._fronts.spelling import mixed
from ranvier.pynn.distributions import NativeRNG

# That of the generator which PyNN gives to a connector without one.
_DEFAULT_SEED = connectors._get_rng(None).seed


class Streams:
    """Gives the pairs of each projection a stream, and each of its drawn values another.

    PyNN draws from copies of a `NumpyRNG`, so that one state gives the same numbers each time. Its state is
    therefore all that counts. Any other generator stands for the simulator's own, which moves on at each use.

    Attributes:
        has_served_script: Whether any generator has given numbers that the model holds.
    """

    def __init__(self, seed: int) -> None:
        self._seed, self.has_served_script = seed, False
        self._uses: Counter[tuple[str, object]] = Counter()

    def of_pairs(self, connector: Any, description: object) -> int:
        """Return the stream of a rule. Those with another `description` never share their numbers."""
        if not hasattr(connector, "rng"):
            return mixed(description)
        generator = connector.rng
        if type(generator) is not NumpyRNG or generator.seed == _DEFAULT_SEED:
            return mixed(description, self.next_of("pairs", generator.seed))
        # The connectors with a fixed number draw from the generator itself.
        if isinstance(connector, connectors.FixedProbabilityConnector):
            generator = deepcopy(generator)
        return mixed(description, generator.next())

    def of_value(self, name: str, generator: Any) -> int:
        """Return the stream of a parameter of synapses, and leave its generator as it is."""
        if type(generator) is not NumpyRNG:
            return self.next_of(name, generator.seed)
        upcoming = deepcopy(generator).next()
        return mixed(upcoming) if generator.seed is not None else mixed(upcoming, self.next_of(name))

    def for_script(self, generator: Any) -> Any:
        """Return the generator from which PyNN is to draw a list or the values of cells.

        The simulator's own is replaced if it has no seed, or would repeat numbers that it has given.
        """
        self.has_served_script = True
        if not isinstance(generator, NativeRNG | random.NativeRNG) and generator.seed != _DEFAULT_SEED:
            return generator
        is_seeded = isinstance(generator, NumpyRNG) and generator.seed is not None
        upcoming = deepcopy(generator).next() if is_seeded else None
        stream = self.next_of("script", upcoming)
        if is_seeded:
            return generator if self._uses["script", upcoming] == 1 else NumpyRNG(stream)
        return NumpyRNG(mixed(stream, self._seed if generator.seed is None else generator.seed))

    def drawing(self, drawn: Any) -> Any:
        """Return a connector, a structure, a distribution or a `LazyArray` with generators `for_script`."""
        if isinstance(drawn, larray):
            drawn = copy(drawn)
            drawn.base_value = self.drawing(drawn.base_value)
            drawn.operations = [(function, self.drawing(it)) for function, it in drawn.operations]
        elif isinstance(generator := getattr(drawn, "rng", None), random.AbstractRNG):
            own = {"rng": self.for_script(generator)}
            if hasattr(drawn, "n"):
                own["n"] = self.drawing(drawn.n)
            if any(it is not getattr(drawn, name) for name, it in own.items()):
                drawn = copy(drawn)
                vars(drawn).update(own)
        return drawn

    def next_of(self, name: str, seed: object = None) -> int:
        """Return a new stream at each call, for the thing with this `name`."""
        self._uses[name, seed] += 1
        return mixed(seed, self._uses[name, seed])
