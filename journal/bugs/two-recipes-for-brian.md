# Two recipes for Brian's users gave other spikes than Brian

**How it showed.** `"period - dt"` held a neuron one step too long if the period lay off the grid. By the recipe for `lastspike`, all neurons began as
if they had just fired.

**Found by.** The audit of e943d4d.

**Cause.** Brian rounds a period down where we round it up, and its `lastspike` begins at -10,000 s.

**Fix.** from-brian.md gives `timestep(period, dt)*dt - dt` and the initial value. So does the error for an unknown `lastspike`. Both also say to write
`(lastspike - dt)` in a differential equation or in `refractory`. There `t` is Brian's own, and without that each interval was a step too long.

**Test.** `test_the_recipes_for_brian_give_its_spikes` in `tests/package/test_equations.py`. `errors.txt` of the equations pins the longer hint.

**Cost.** None.
