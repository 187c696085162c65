# How we know that the answers are right

**Decision.** Results are checked in four independent ways: against the same run under another split, a naive simulator, exact
distributions, and NEST. Golden digests only say that something changed. Bugs are planted to see that the checks can fail.

**The problem.** The engine draws weights from cubics, sums them as integers, adds input one step later than NEST
does, and cuts its work differently on every machine. A mistake in any of these gives spikes that look fine.
Agreeing with itself proves little, and NEST draws other random numbers, so spikes cannot simply be compared.

## What we do

Four checks, each blind where another sees.

| check | sees | cannot see |
|---|---|---|
| the same run under any split, mode and restart | lost or doubled events, state that is not saved | an error that all splits share |
| a naive simulator, fed the listed synapses | wrong dynamics, delivery that departs from the listing | wrong distributions, Poisson drive |
| exact distributions, to the far tails | bias in degrees, weights, delays and counts | a misread specification |
| NEST itself | a misread specification | rare tails: its samples are too small |

The naive simulator gets its propagators from a matrix exponential, and updates in NEST's order, so it shares no
formula with the engine. Golden digests come last: they say that something changed, never that it was right.

Distributions are compared at fixed quantiles, every half decade into both tails, each with its own binomial bound.
We did not use Kolmogorov-Smirnov there. Its bound for 3 million samples is about 10⁻³, so by reasoning it cannot see a
missing tail of 10⁻⁴. The bounds are 5.3 sigma, so that new numerics do not make a true distribution fail by chance.

## Do the tests bite?

All of them passed on the first engine (d997d44), which says nothing about the tests. So we planted 16 bugs, one at a
time, and ran the engine's tests without the golden digests (f90efc6). The bugs were not committed.

| planted | caught by |
|---|---|
| refractory period one step long; held input that does not leak; a series cut at three terms | the naive simulator |
| sums two bits too fine | everyone firing at once, and three more |
| a chunk lost when a bucket overflows | the burst test, and five more |
| past events kept on restore; early spikes fed one step late | only the generated splits |
| a listed event delivered twice on restore | only the large network's restarts |
| a ring one slot short | the delay test, and three more |
| buckets one list short | only the generated networks against the naive simulator |
| delays rounded at 0.47; tails cut at 3 × 10⁻⁵; Poisson tables cut at 10⁻⁴ | the distributions |
| an autapse let through; a shuffle of one round | the rules' tests |
| Poisson drive one step early onto currents | **nothing** |

The last was missed because the naive simulator has no drive, and the drive's tests used only delta neurons. It got
a test of its own, and the test of delays now goes through buckets too (ef9ae46).

## Wrong guesses

- We allowed the naive simulator 10⁻⁹ mV. A generated network then inhibited a neuron to −118,000 mV, where that is
  less than the rounding of the sums. The allowance now grows with the neuron's input.
- The plan was to follow NEST's random networks only for as long as rounding allows. Over 2 s it never parted them.
  On a grid, an error of 10⁻¹² mV changes nothing unless it decides a threshold, and it leaks away meanwhile.
- We thought that nearly equal time constants would cost digits in both models. Exponential currents agree with NEST
  to 10⁻¹² mV throughout. Alpha currents differ by up to 7 × 10⁻⁸ mV, when the constants are 10⁻⁴ ms apart.
- Histograms of pairwise correlation at 2 Hz were one bar, since nearly all pairs never fire in the same bin. The
  figures now use a logarithmic axis.

A distance between two simulators means nothing without a scale, so docs/validation.md puts the distance between
NEST's own seeds beside each.

## The second engine

It was read by someone who had not written it, with 23 bugs planted by hand and 1,600 extreme models. That found three real ones
(daa4b9b). A short list's heaviest weight could overflow if it was a power of two. Delays that crowded under an upper bound of half a
step made the build panic. And a limit on stored synapses was checked before the blocks had their final size.

It also found that the golden digests pinned neither the bands of delays nor the groups of sources: their models were too small to
have any, so a change of the wiring passed unnoticed. `golden_wiring.txt` now pins them, and `delivery.rs` compares the paths
that only large models take with plain sums (e278e50).

## With numerics version 5

All of docs/validation.md was made again with 77a53db, NEST's side included, and every rate kept its limit.

**A wrong suspicion.** The microcircuit's three seeds spread far less here than in NEST: L5E fired at 7.62 to 7.66 Hz, against 7.48 to 7.84. That could have meant
that our exact totals make networks too much alike. But 14 seeds gave 7.38 to 7.86 Hz. At a fifth of the size, 96 seeds here and 24 in NEST had standard deviations
of 0.33 and 0.39 Hz, and no population differed in its mean or its spread (p > 0.25). The first three seeds just happen to be alike.

**The macaque's metastable state** gave 10.9 Hz over 2 s, where the older numerics had given 13.8 and the paper has 14.6. So it was run on for as long as there was time, and gave
12.8 Hz over 9.8 s. Its single seconds have a deviation of 2.3 Hz, which puts the paper's mean a little over two standard errors away, and less if they are correlated. That settles nothing:
it would take the paper's 100 s, or the same model in NEST.
