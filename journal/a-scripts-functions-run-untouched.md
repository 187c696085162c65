# A script's own functions run untouched

**Today:** a function that a PyNN script or a SONATA circuit gives is called with NumPy's own arrays and pandas' own frames, and nothing in its module is replaced. What it returns is input.
What Ranvier itself computes or draws still has the same bits on every CPU, through `_fronts/portable.py`. This replaces [the portable arguments](bugs/pynn-and-sonata-functions-depended-on-the-cpu.md) and [the portable names](bugs/math-in-a-function-depended-on-the-cpu.md).

## The problem

To make `np.exp` in such a function round alike everywhere, its arguments were subclasses of NumPy's types, and its `np` and `math` were swapped for substitutes while it ran. Valid NumPy from public scripts showed what that cost:

| in the function | the result |
|---|---|
| `vector * matrix`, for an `np.matrix` | an elementwise product, in silence: currents of (0.1, 0.4, 0) for (0.7, 0.8, 0.9). Python tries the right side's `__rmul__` first only if its type is a subclass of the left side's |
| `isinstance(d, np.floating)`, `type(d) == np.ndarray` | false, so the other branch, in silence: a weight of 0 for 0.135 |
| `d[..., None]` of one distance, `math.log` of a large integer, a call of a function that Numba compiles, a frame to the power of a series | an exception |

So a difference in the sixteenth digit had been traded for one in the first. And the promise still did not hold: `**` of two plain floats, and any other package, went to the C library.

## The options

| option | wrong answers | last bits | code |
|---|---|---|--:|
| mend each case | the next one remains, since no subclass is its base type | portable but for `**` and packages | more |
| call the function both ways, and refuse if they differ by more than rounding | none, but a function that draws random numbers or counts its calls changes, and valid ones are refused | the same | more |
| **call it untouched** | none | the script's matter | 340 lines fewer |

The third is safe because a store compares all input by its digest. A script that computes other last bits on another machine is refused, and never mixed into its earlier run.
That refusal now says to save the values. We checked it for currents, for weights, and for a later `set`, each changed by 2⁻⁵⁰.

The engine's and NumPy's `exp` differ in the last bit for some arguments. So such a script gets other last bits than with the release before, whose runs are not extended anyway.
