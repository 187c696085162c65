# A synapse with a slow leak under a ramp lost its digits

**How it showed.** `dy/dt = x*x/(100*ms) - y/tau` with a rising `x` gave 2.000 for 2.333 at a `tau` of ten hours. The last release refused the model, so our own fix had made this.

**Found by.** An independent search for siblings of the last release's bugs.

**Cause.** A term with the power n is divided by the gap between the rates to the power n + 1. The guard looked at the gap beside the rate, and not beside the time that has passed.

**Fix.** While the gap times the time is below 1, a series takes the place of those terms. A further variable that follows such a one is refused if too few digits are left after 100 ms.

**Test.** `tests/package/test_drifting_synapses.py`, against quadrature.

**Cost.** 40 operations for each such term.

**What is left.** A chain without powers, as the last release had, can still lose digits under a constant drive and a leak of hours. Refusing it would refuse ordinary slow relaxation, whose factors are as small as its rate.
