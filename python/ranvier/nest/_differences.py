"""The known ways in which Ranvier would give other numbers than NEST. None of them passes in silence.

Each has a row in the table "Other numbers" of `docs/from-nest.md`. A call that meets one is refused, unless
the script has given `strict=False` to `setup`, or NEST's own answer is plainly an error. Then it warns.
"""

from __future__ import annotations

import sys
from enum import Enum
from pathlib import Path

from ranvier import _text
from ranvier.nest._errors import Unsupported

is_strict = True
"""The option `strict` of `setup`."""


class DifferenceWarning(UserWarning):
    """The script goes on, and its results may differ from NEST's."""


class Difference(Enum):
    """One row of that table.

    Attributes:
        call: What meets it, in the words of the row's first cell.
        problem: What would differ.
        advice: What to write instead.
        only_warns: Whether NEST's own answer is plainly an error, so that a warning is enough.
    """

    ORDER = (
        "a `set` that picks connections by their position",
        "a set picks connections by their position, and NEST lists those in another order, so other "
        "synapses would get the values",
        "read the collection's source and target and work the values out from those, or give Connect "
        "an array of values",
    )
    PREPARED = (
        "a `set`, `Create` or `Connect` between `Prepare` and `Cleanup`",
        "NEST would not use {what} until the next Prepare",
        "call Cleanup before this and Prepare after it, or use Simulate",
    )
    LATE_CONNECT = (
        "a `Connect` between neurons after `Simulate`",
        "NEST can send the spikes of the last min_delay along the wrong synapses after this Connect",
        "connect before the first Simulate with a weight of 0, and set the weight now",
    )
    NEAREST_NEIGHBOUR = (
        "a new weight, `lambda` or `mu_plus` of a nearest-neighbour synapse",
        "neuron {source} has been silent for seconds, and NEST would apply the new {name} to the spikes "
        "that its targets have fired since",
        "change only the synapses of sources that have fired in the last 2 s, or use a stdp_synapse",
    )
    DOPAMINE_CHANGE = (
        "a new weight or `A_plus` of a `stdp_dopamine_synapse`",
        "NEST would apply the new {name} to some earlier spikes",
        "simulate up to a multiple of {period:g} ms first",
    )
    DELIVER_INTERVAL = (
        "a `Simulate` to the end of a `deliver_interval` above 1",
        "NEST forgets some spikes of a dopamine synapse's target at the end of a deliver_interval above 1",
        "set the deliver_interval to 1, or make it longer than the whole simulation",
    )
    BESIDE_DOPAMINE = (
        "a `Simulate` with dopamine synapses and other STDP onto one neuron",
        "NEST hides some spikes of neuron {node} from its other plastic synapses, since it has dopamine ones",
        "make the deliver_interval longer than the whole simulation",
    )
    CLOPATH = (
        "a `Simulate` with a `clopath_synapse`",
        "NEST loses some depression of a clopath_synapse with so short a max_delay",
        "call nest.set(min_delay={least:g}, max_delay={most:g}) before the first Connect",
    )
    WAVEFORM_RELAXATION = (
        "a `Connect` of gap junctions or instantaneous rate connections, with `use_wfr`",
        "NEST would solve a {model} by waveform relaxation, and Ranvier takes one step after the other",
        "call nest.set(use_wfr=False) before the first Create, and choose a fine resolution",
    )
    LOST_VALUES = (
        "a late `Create` or `Connect`, or a pause within a `min_delay`, with gap junctions or rates",
        "NEST would lose the voltages or rates that are on their way",
        "{fix}",
    )
    NMDA_OFFSETS = (
        "a `Simulate` that records the spikes of an `iaf_bw_2001`",
        "NEST subtracts the jump of the NMDA variable from the recorded spike times of an iaf_bw_2001",
        "give the spike_recorder time_in_steps=True, and let it record to memory",
    )
    PULSE_PACKET = (
        "a `Simulate` or a `set` that interrupts a pulse packet",
        "NEST would send spikes of the pulse at {time:g} ms after their time has passed",
        "{fix}",
    )
    ESTIMATED_DELAYS = (
        "reading `min_delay` or `max_delay`, with delays by distance",
        "min_delay and max_delay would be estimates, since rules with delays by distance are so large",
        "set both before the first Connect",
    )
    PART_OF_A_LAYER = (
        "a spatial `Connect` or `SelectNodesByMask` with another part of the last layer",
        "NEST would take the part of this layer that it has last looked up in the place of these nodes",
        "create each part as a layer of its own, or use pairwise_bernoulli with a mask and no use_on_source",
    )
    ROUNDED_WEIGHTS = (
        "a large `Connect` with fixed pairs and weights by distance",
        "the weights of so large a rule would be rounded to one part in 16,000",
        "connect a slice of the targets at a time, with up to 4 million synapses among 100 million pairs",
    )
    MASK_EDGE = (
        "a mask with nodes on its edge",
        "nodes may lie on the edge of this mask, and NEST loses some of those to rounding or has them twice",
        "move the edge a little",
        True,
    )
    HALF_STEPS = (
        "a `Connect` with delays by distance that lie halfway between two steps",
        "some of these delays may lie halfway between two steps and are rounded up, where NEST rounds down",
        "add a little to the delays",
        True,
    )
    TURNED_BOX = (
        "a rectangular or box mask with an angle",
        "NEST can take nodes outside a turned rectangle or box and miss some within it, and Ranvier takes "
        "just those within",
        "for the same synapses in both, turn the positions in place of the mask",
        True,
    )
    FLAGS_OF_ARRAYS = (
        "a `Connect` of arrays of ids with `allow_autapses=False` or `make_symmetric`",
        "NEST would ignore {flag} for arrays of ids, and Ranvier heeds it",
        "leave it out, and give just the pairs that are meant",
        True,
    )
    SKIPPED_VALUE = (
        "a `Connect` by `one_to_one` with an array of values, which leaves out an autapse",
        "NEST would give the value of an autapse that is left out to the next pair, and Ranvier gives each "
        "pair its own",
        "leave that pair out of the collections and of the array",
        True,
    )
    OLD_COLLECTION = (
        "a `get` or a `set` on connections that were found before a later `Connect`",
        "NEST has sorted its connections anew since these were found and may take others for them, and "
        "Ranvier keeps to those that were found",
        "call GetConnections again",
        True,
    )
    TRANSMITTER_COPIES = (
        "a `GetConnections` that finds connections to a `volume_transmitter`, with several threads",
        "NEST would list each connection to a volume_transmitter once for each thread, and Ranvier does once",
        "use one thread, or count distinct pairs",
        True,
    )
    SHORT_CLAMP = (
        "a `Simulate` with an `aeif_psc_delta_clopath` whose `t_clamp` is a few steps",
        "NEST ends so short a clamp after a substep of its solver, and Ranvier at the end of a step, so "
        "spikes can come a step apart",
        "choose a resolution at which t_clamp lasts over {steps} steps",
        True,
    )

    def __init__(self, call: str, problem: str, advice: str, only_warns: bool = False) -> None:
        self.call, self.problem, self.advice, self.only_warns = call, problem, advice, only_warns

    def report(self, **facts: object) -> None:
        """Refuse the script's call, or warn of it. The `facts` fill the gaps of the message."""
        message = f"{self.problem}; {self.advice}".format(**facts)
        if is_strict and not self.only_warns:
            raise Unsupported(f"{message}. To go on with Ranvier's answer, give nest.setup strict=False")
        warn(message, DifferenceWarning)


def warn(message: str, category: type[Warning] = UserWarning) -> None:
    """Give a warning that names the line of the script, however deep in this package it arises."""
    level, package = 1, Path(__file__).parent
    while Path(sys._getframe(level - 1).f_code.co_filename).parent == package:
        level += 1
    _text.warn(message, level, category)
