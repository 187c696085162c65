# Python passed over what a script had chosen

**How it showed.** `E[:200]` of 100 neurons became all 400 after a new size. A parameter that was set to a distribution again kept its numbers, where NEST draws anew.
Binned rates left out unrecorded populations without a word. An empty selection, the natural control of a lesion, was an error.

**Found by.** Trying research projects as a user would.

**Cause.** A model file has no slice beyond its population and no empty part, and a draw was keyed by its parameter alone.

**Fix.** Such a slice is spelt without an end, and `worked_out_from.max_size` refuses the sizes at which that would differ. Each further distribution of a parameter gets the next `draw`.
`rates` names what it leaves out. An empty stimulus or projection becomes a silent one, so that the later ones keep their places and with them their random numbers.
A variable that waits keeps its region or slice, and so follows a new size where it was refused before.

**Test.** `tests/package/test_resizing.py`, the last tests of `test_parts.py`, and `test_drawing.py`.

**Cost.** A notebook's cell that sets a distribution gives another model each time that it is run.

**Tried in vain.** Rows of NaN for unrecorded populations. They moved the other rows, which scripts find by their places.
