# Common slips ended in Python's own errors, or got advice that did not fit

**Found by.** An independent test that did an ordinary study from the manual alone.

**How it showed.** `run.spikes([0, 1, 2])` gave "decoding to str: need a bytes-like object". `run.spikes("E", (5, 10))`, `rv.plot.raster(run.spikes())` and `run.signal("rate")[E]` failed alike.

**Cause.** An argument was passed on unchecked until something deep down tripped over it.

**Fix.** To find the whole kind, we gave each parameter of the readers, the plots, `Model`, `Population` and `Simulation` eleven values of wrong types. About 145 parameters had a bare exception.
Most went through two places, `terms` for populations and `Clock.time` for times. Those now check, and the rest call `_arguments.py` at their door. A signal takes a `Population` as its index.

A decorator that checks annotations would have needed no such calls. But it would move the line of every warning by a frame, refuse quantities where `float` is written, and could not say what to give instead.

**Messages that were mended with it.**

| call | said | now |
|---|---|---|
| `sweep`, `export`, `report`, `verify`, `plan` | `--statistics-from`, `--variable`, `--from` | the keyword of that call. Other options stay, since they may be Slurm's |
| a signal that began later in one population | "other bins or units" | both spans of time |
| `set(Vm=-60)` | a list of parameters | suggests `V_m` |
| `simulation.run(inf)` | advised 429496729.5 ms | advises a loop |
| noise that is finer than the step | "give 0 or 1", of which 0 is refused too | at least one step |
| a plain weight for `w : nA` | advice about `"5*Hz"` and receptors | the unit of `w` |
| a temporary `dw` in `on_post` | "the target's is dw_post" | that no variable is temporary |
| `weight_traces` of targets that were not recorded | nothing, as if they had no synapses | an error |
| `rates("n", bin=10)` without recorded spikes, where the bins are the windows | a refusal | the rates |

**Left as it is.** An array in the place of a flag still raises NumPy's error about its truth value. A signal that is an expression has no unit, so NWB calls `lfp_ex` dimensionless. The report names a neuron by its model-wide number, and a plot by its index.

**Test.** `tests/package/test_slips.py`. Its first test goes through the functions by their signatures, so it covers new parameters too.
