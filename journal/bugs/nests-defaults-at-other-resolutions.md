# Defaults and roundings were NEST's only at a resolution of 0.1 ms

**How it showed.** With the default `noise_generator` at 0.01 ms, neurons fired at 0.02 Hz for NEST's 12.3. The default delay was 0.9 ms for 1.2 at a
resolution of 0.3, and refused at 2.5. `min_delay = 0.84` refused a delay of 0.84. A `t_ref` of 2.0004 lasted a step longer.

**Found by.** An independent search of what Ranvier assumes of other programs, and two others. Reading NEST's source added the default interval of a
multimeter, and delays that lie halfway between two steps.

**Cause.** The front followed NEST's manual, which gives the noise ten steps. NEST does that only if 1 ms is off the grid. Elsewhere the front used
Ranvier's own rounding.

**Fix.** `Network` in `nest/_network.py` has NEST's four roundings: to tics, up to a step, to the nearest step, and to a stamp. `set_grid` moves the
defaults. NEST's floating-point arithmetic is kept where it decides: it makes `min_delay = 0.7` into 0.6, and so do we, since the slices follow from
it. A first version wrote each rule's rounded delay into the model. Then a store of the last release with a delay of 1.54 no longer resumed, so that
is done only where the two roundings differ.

**Test.** `tests/pynest/test_defaults.py`.

**Cost.** Scripts that had one of these get other results, and cannot resume their stores.
