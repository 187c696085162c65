# A subtraction in a Brian reset came before the spikes that Brian adds first

**How it showed.** With `reset="v -= 10*Q"` and `on_pre="v += Q"`, the voltage differed from Brian's in its last bit after the first reset. In a circuit without leak that decides a later tie.

**Found by.** The random circuits of `tests/brian/exact_scripts.py`, as soon as they drew such a reset. Until then each reset set the voltage to 0, which wiped out the difference.

**Cause.** The device let two tasks that only add to a variable run in any order. Each addition rounds, so that order matters.

**Fix.** Additions keep Brian's order like any other change. Only if the engine cannot give them that do they change places, as before.

**Test.** The case "a later subtraction" of `test_a_script_has_brians_bits` in `tests/brian/test_values.py`, and those circuits.

**Cost.** None in the common synapses whose idle steps are tested.
