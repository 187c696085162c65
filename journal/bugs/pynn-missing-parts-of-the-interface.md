# A slice of a PyNN projection was broken, and `sim.Sequence` was missing

**How it showed.** Both work with NEST, and raised errors here.

**Found by.** The audit of e943d4d.

**Cause.** They had been overlooked.

**Fix.** A slice is a list of synapses, and the backend offers `Sequence`.

**Test.** `test_a_slice_of_a_projection_is_a_list_of_its_synapses` in `tests/pynn/test_projections.py`, and `test_pynns_own_classes_keep_units` in
`tests/pynn/test_backend.py`.

**Cost.** None.
