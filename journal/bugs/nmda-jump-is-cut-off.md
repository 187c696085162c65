# The NMDA conductance stayed too high after a change of its parameters

**How it showed.** It was 15.0 nS where NEST has 10.6.

**Found by.** Earlier work, which only wrote it down. The audit of e943d4d listed it as a bug.

**Cause.** New parameters can make the jump of a source's gating variable negative. The source took that jump, but passed on 0, so its targets no
longer followed it.

**Fix.** A payload of NMDA may be negative, down to -2. A larger fall is cut off at the source too, so that both still agree.

**Test.** `test_the_nmda_conductance_follows_its_source_down_after_a_change` in `tests/package/test_changes.py`, with NEST's number and two ranks.

**Cost.** The wire accepts factors from -2 to 2, in the place of 0 to 2. No bit changes without a change of those parameters.
