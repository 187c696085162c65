# `voltages` gave another variable, or left a population out

**How it showed.** An adaptive threshold `vt`, or `V_held`, was printed as `v_m`. Beside a population that recorded `V_m`, one that recorded `v` was
missing.

**Found by.** The audit of e943d4d.

**Cause.** One name was guessed for all populations, and from what was recorded alone.

**Fix.** `Population::voltage_trace` decides for each population, from all of its model's variables: a usual name, or else the only one in mV that
begins with a v, or the only such one in the threshold. Python reads all of them together. The command reads one variable at a time, and refuses
populations that differ.

**Test.** The first two tests of `tests/package/test_variables.py`. `test_samples_follow_the_equations` pinned that a population was left out. It now
asks for the one that it meant, and also checks that all are there.

**Cost.** `ranvier voltages` needs `--population` for a model that mixes names.
