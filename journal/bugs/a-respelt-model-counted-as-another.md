# A model that was only spelt otherwise counted as another

**How it showed.** A fork was refused, with the advice to overwrite it, after its parent was run again with its keys in another order or with another
name. A resume was refused for a default initial value that was spelt out, and for other spaces in a formula of distance.

**Found by.** The audit of e943d4d.

**Cause.** A fork knew its parent by a digest of the model's text. The comparison of models took an initial value that was left out for none, and kept
the spaces of formulas.

**Fix.** A fork also records a digest of what its parent's models mean, and either digest will do. Formulas are compared without spaces. Initial
values are compared with their defaults filled in, if all of a neuron model's `initial` statements give plain numbers. Where one value follows from
another, spelling that other out might change a bit, and so still counts.

**Test.** `a_parent_that_was_run_again_in_another_spelling_is_the_same` in `parents.rs`, and
`a_run_resumes_with_a_default_spelt_out_or_other_spaces_in_a_formula` in `changes.rs`.

**Cost.** Making a fork checks each of its parent's models once more. Forks that exist already have only the old digest.
