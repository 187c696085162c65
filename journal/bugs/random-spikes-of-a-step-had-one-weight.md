# A weight recorder gave random spikes of one step the same weight

**How it showed.** Two Poisson spikes of one parrot and step both had the weight after the second. So had listed ones in the first step or from two
runs, and the earlier weights of a burst missed a `set` within the same `min_delay`.

**Found by.** The fix of [listed spikes](two-spikes-of-a-step-had-one-weight.md), which left these open.

**Cause.** The ranks show weights only between steps. The fork that fires fewer spikes was taken only for listed times, only within one batch of
spikes, and knew nothing of what the script did before the burst showed.

**Fix.** `nest/_bursts.py` holds back every burst of a recorded source, whatever made it. Parrots whose synapses are recorded are fed by the script, so
that their bursts are known. The fork replays all that was done since the burst, and is taken again if synapses change before the burst shows.
Working the earlier weights out from the last one was rejected: it would repeat each rule in Python, and fails where a weight has reached its bound.

**Test.** The first three of `tests/pynest/test_weights.py`.

**Cost.** A fork, 0.15 s or more, for each further spike of a step. 1,000 recorded sources at 15 Hz have about 11 of those a second at 0.1 ms.
To take one again after a `set`, the run is computed again from time 0.
