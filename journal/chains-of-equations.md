# A chain of equations has a second form, which keeps its digits

**Decision.** A variable at the end of a chain of three or more equations is solved in two forms. The check of the model runs both. If they agree, the synapse gets the quick form that it had before, and otherwise the careful one. No chain is refused for its time constants.

## The problem

The quick form is a sum of exponentials whose factors are divided by gaps between rates. Its terms cancel until those gaps have had time to tell. An estimate of that refused some chains and missed others.
The relative error after 100 ms, for three integrators with a slow leak:

| time constant of the leak | quick form | now |
|---|--:|--:|
| 36 s | 9 × 10⁻¹¹ | 2 × 10⁻¹⁶ |
| 1 hour | 1 × 10⁻⁶ | 3 × 10⁻¹⁶ |
| 100 hours | 0.008 | 0 |
| 1,000 hours | 0.5 | 0 |

## The options

| option | why not, or why |
|---|---|
| A better estimate | One had refused ordinary slow relaxation, and the next missed this |
| Compare with a numerical integration, and refuse | A tolerance would decide who may run. Stiff chains need many steps, and drawn parameters have no one value to test |
| The careful form for all chains | It has no tolerance at all, but changes the last bits of sound models, and takes longer |
| **The careful form where the quick one differs from it** | Chosen. The tolerance only chooses between two formulas for one function |

## The careful form

A term is a factor times the convolution of some exponentials, which is the divided difference of `exp(r t)` over their rates. Solving one more equation appends its rate. The product of two such terms is the sum over all ways to interleave their rates.
So no factor is ever divided by a gap. The rates are sorted by a network of `min` and `max`, since they may be drawn. While the time, times their spread, is below 4, a series of 33 positive terms gives the value, and later the recurrence of divided differences does.

## The comparison

Both forms are one program, with a lane for each of 1, 2, 4 and so on to 2³² steps. They must agree within 10⁻¹⁰ of the largest value so far, or of that within 100 ms. Each term is tested with the other variables at 0, which could hide its error.
Drawn parameters get arbitrary values: the quick form divides only by gaps that all synapses share, and is not built otherwise. The parameters of equations cannot change in a run. The interpreter gives the same bits on every CPU, and so the same verdict.

In the `dev` profile, the check of a projection with a chain of four equations now takes 8 ms in the place of 3. A chain of seven takes 43 in the place of 6, and the cube of a chain's end 210. Models without a chain, which are all of the library, build only the quick form.

## A wrong guess

One test differed from SciPy's `expm` by 2 × 10⁻⁶, with two time constants 10⁻⁹ ms apart. The error was `expm`'s, which also divides by such gaps for a triangular matrix. The test now takes a power of the exponential of a short step.

## An independent test

Random chains of three to five equations, with products, were held to their exact solutions in rational numbers. Their time constants were equal, a part in 10¹² apart, drawn, or up to 3,000 hours.
It found that the comparison could be blind. A factor such as `int(g > 1)` was 0 for the arbitrary values, so both forms gave 0 and agreed. The quick one then gave 0.25 for a sixth.
The comparison now gives each function within a factor an arbitrary value of its own. To take the careful form whenever a factor is 0 would have changed the bits of sound models.
The arbitrary value of a baseline, as in `du/dt = y + p`, could also hide the error of a far smaller `y`. So each term is tested once more, with the values faint that only the other terms have.
With both changes, 236 chains were right within 3 × 10⁻¹⁰ of their size. Before, one with several products took 22 s to check in the `dev` profile.
