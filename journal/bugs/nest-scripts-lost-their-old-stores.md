# NEST scripts no longer resumed stores whose results were right

This fix has given way to [one rule for all old runs](../old-runs.md).

**How it showed.** `DifferentRunError` from an unchanged script. Of 240 seeded random scripts, the last release gave NEST's answer for 61, and only 7
of those stores resumed.

**Found by.** An independent check of the fixes of the front ends, for a chain of parrots. The rest came from resuming random scripts and NEST's examples.

**Cause.** Fixes had changed the translation also where it had been right: which parrots and generators are sources, the first weights of a late
generator, the places of drives, edits that change nothing, the moment of an addition, and the last bits of `exp` and its kin.

**Fix.** `setup` looks whether the store has a run of numerics 7, and the translation then makes those choices as that release did (`nest/_old_runs.py`).
With `overwrite=True` it does not, since an edited script would leave a new store with the old translation. Now 48 of the 61 resume. The other 13 do what
a fix of wrong results touches, and had been right by luck: they set a `noise_generator`, the weights of a generator, or plastic weights within a slice.
Of 44 of NEST's examples, all resume but three: the two with sinusoidal generators, and one whose Poisson parrots fired second spikes late.

**Test.** `tests/pynest/test_old_runs.py`, with a store of that release.

**Cost.** About a dozen branches. Values that a script computes before it calls `setup` have the new last bits. [A later fix](more-scripts-lost-their-old-stores.md) covers those, and `overwrite`.
