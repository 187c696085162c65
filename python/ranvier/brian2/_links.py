"""Values that one population reads from another: linked variables, and those of unfolded synapses."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from ranvier.equations import SynapseModel
from ranvier.model import Model
from ranvier.rules import FromArrays


class Link(NamedTuple):
    """A projection that sets a variable of each target to the sum of a variable of its sources.

    The sum is taken before each step, of the values that the last step has left.
    """

    source: str
    source_variable: str
    sources: NDArray[np.integer]
    target: str
    target_variable: str
    targets: NDArray[np.integer]

    def add_to(self, model: Model) -> None:
        """Add it, once the model has both populations."""
        definition = SynapseModel(
            f"{self.target}_{self.target_variable}",
            f"w : 1\n{self.target_variable}_post = {self.source_variable}_pre : 1 (summed)",
            has_weight=False,
        )
        pairs = FromArrays(self.sources, self.targets)
        model.connect(self.source, self.target, pairs, weight=1, delay=0, synapse_model=definition)
