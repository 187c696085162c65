# A sweep could not vary a list of synapses

**How it showed.** `vary` with two `FromArrays` that had the same sources was refused as one run that came twice.

**Found by.** The audit of e943d4d.

**Cause.** Such a rule was spelt by its sources alone, both as a label and as an override.

**Fix.** Each such point gets a model of its own, and the list is labelled by its digests.

**Test.** `test_lists_of_synapses_can_be_swept` in `test_sweeps.py`.

**Cost.** None.
