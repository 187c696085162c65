# Installed models of `ranvier.nest` depended on how the front held them

**Found by.** An independent test of the clients, which ran the same equations in `rv.Model` and after `nest.Install`.

**How it showed.**

| script | gave | right |
|---|---|---|
| `initial="P = exp(-dt/tau)"` at a resolution of 1 ms | a `V_m` of 9.05 after 10 ms | 3.68 |
| the same with a `tau` given to `Create` | the `P` of the default `tau` | its own |
| `initial="V_m = i*mV"` | 0 for all | 0, 1, 2 |
| `Create("ring", 4)`, and another `tau_minus` for one | `N` = 1, 1, 2, 2 | 4 |
| two calls of `Create` with `(shared)` noise | one noise | one for each |
| a `Create` after `Simulate` of a neuron that fires or runs away with its defaults | a refusal, or a NaN before its time | it begins then |

**Cause.** `Install` worked `initial` out once, for one neuron and a step of 0.1 ms. The front then joined and cut populations as it does for the library's models, none of which can tell. A late neuron is simulated from time 0, and was kept at rest by a table of the library's parameters.

**Fix.** One call of `Create` is the population that the equations see.

- `initial` is worked out with the kernel's resolution, and for the size of the `Create`.
- A `(constant)` that it computes follows each neuron's parameters at every `set`, like NESTML's `internals`. Other variables keep NEST's rule, and begin with what the default parameters give.
- A model with `i`, `N` or `(shared)` is neither joined nor cut. If its neurons differ in a flag, a list, or a `tau_minus` that synapses learn by, `Simulate` is refused and nothing is lost.
- A late neuron gets a form of its model whose derivatives, `update` and threshold are switched off by a parameter until it is created.

Rewriting `i` and `N` into parameters would have allowed cuts, but not for shared noise, so it would have been a second rule beside this one.

**Of the same kind,** found by reading for names that the front treats specially:

- A neuron whose name ends in `poisson_generator` was taken for one, and one that ends in `_rate_ipn` took no spikes.
- Parameters called `interval`, `senders` or `targets` could not be set later, and those of a synapse called `u`, `x`, `c` or `n` were missing from `get()`.
- A new `tau_minus_triplet` after `Simulate` was ignored by an installed synapse that reads it, and a new parameter that only a synapse's `initial` reads ended the simulation. Both are now refused at the `set`.

**A wrong guess.** We first sent the ranks a new `tau` with its new `P`. They take a parameter that only `initial` reads for an initial value, and refused it. Now they get only `P`.

**Cost.** Each `set` of a model with such constants checks a small model twice more. A loop of `Create` with such a model makes a population of each call.

**Test.** `tests/pynest/test_installed.py`, from `test_initial_sees_the_resolution` on.
