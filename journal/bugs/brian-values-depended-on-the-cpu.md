# What the Brian device computed depended on the CPU

**How it showed.** A script with `g += exp(-w)`, or with STDP and a second `run`, was refused on its own store once NumPy and the C library were told to do without AVX-512 and FMA. So it would not have resumed on another kind of node.

**Found by.** Reading the promise that [the other fronts keep](pynn-and-sonata-functions-depended-on-the-cpu.md) against the device's code.

**Cause.** The device works out some values with NumPy or `math` and builds them into the model: the parts of a static pathway that are known before the run, the constants of a rule, the traces of STDP when a run ends,
the chances of `PoissonInput` and `poisson`, and drawn delays when they are listed. Those libraries choose their code by the CPU.

**Fix.** All of these take the engine's portable functions, and so do powers that are not of integers.

**What is left.** Brian itself works out the strings that set variables or make synapses, as `G.v = "exp(-i)"`, with NumPy. That has to give Brian's own values, and is input like the rest of the script.

**Test.** `tests/brian/test_portable.py`.

**Cost.** Such a static weight may differ from Brian's in its last bit, as the same function in the equations always could.
