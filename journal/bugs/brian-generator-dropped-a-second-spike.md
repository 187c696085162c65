# A Brian generator dropped a neuron's second spike of one step

**How it showed.** With the neurons 1, 0 and 1 at 1.01, 1.03 and 1.05 ms, the monitor had a spike less than Brian's, and so had the target. Of 2,000 spikes in Poisson trains, one or two were lost.

**Found by.** An independent test of the Brian device.

**Cause.** Brian refuses two spikes of a neuron in one step only if they follow each other in the list. To keep the order of such a step, the device turns the source into a neuron, which fires once. The spikes on their way at the end of a run are a set too.

**Fix.** The run is refused, with the neuron and the time. Delivering both would need a population for each repeat, and counts in the queues and the monitors. Brian means to refuse such a list, and its modes disagree on a monitor's `count` for it.

**Test.** The case "would fire twice" in `tests/brian/test_refusals.py`.

**Cost.** A sort of the run's given spikes. Scripts in which both spikes happened to arrive are refused too, as are all that got both from the last release.
