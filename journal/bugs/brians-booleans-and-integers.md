# Brian's Equations lost their booleans and integers

**How it showed.** A boolean that was meant as a refractory condition became a period of 1 ms, and an integer held fractions.

**Found by.** The audit of e943d4d.

**Cause.** `NeuronModel` took the text that Brian prints, which has the unit 1 for both.

**Fix.** It writes each equation's `var_type` in that place.

**Test.** `test_the_equations_of_brian_keep_their_booleans_and_integers` in `tests/package/test_equations.py`.

**Cost.** None.
