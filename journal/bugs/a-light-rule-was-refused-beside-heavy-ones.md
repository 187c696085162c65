# `ranvier.nest` refused a very light rule beside heavy ones

**How it showed.** A ring with the weights `5 * cos(angle)` ended at `Simulate`, since one was 3e-16. So did a Gaussian of the distance between far layers.

**Found by.** Independent searches of the clients, and of the kinds of earlier bugs.

**Cause.** Each projection's heaviest weight has to keep seven digits. The front tried each rule alone, where it does.

**Fix.** The whole first model is tried. Such a static projection becomes a list with a heavier assignment at a step that no run reaches, by which its weights only have to be right to 10⁻⁹.

**What else was tried.** Listing alone did not help, since a list of only such weights is refused too.

**What is left.** A plastic weight 10⁸ times below its `Wmax` is still refused.

**Test.** `test_a_rule_may_be_far_lighter_than_its_neighbours` and the next in `tests/pynest/test_odd_values.py`.

**Cost.** A network with rules is checked once more, and again for each such projection. Those take the memory of a list.
