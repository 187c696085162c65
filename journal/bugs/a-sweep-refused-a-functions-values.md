# A function could not be swept over infinity, rules, slices or paths

**Found by.** An independent test that did an ordinary study from the manual alone.

**How it showed.** `vary={"value": [20, np.inf]}` gave "cannot read points.json as a JSON list". A `SynapseModel` "cannot be part of a model", although the function had built a valid one with it.

**Cause.** The values of a function's parameters only name its runs, but were spelt as values of a model.

**Fix.** A value that JSON holds stays as it is, so existing sweeps keep their stores. Any other gets a label that is the same in the next call: a name and a digest for a model, and else its name or its text.
A lambda, or an object whose text is its address, has no such label and is refused with that reason. Numbering the values would have taken those too, but then a value that is added to a sweep would rename the others' runs.
An infinite value for a path in a model is refused by that path.

**Test.** `test_a_function_is_swept_over_values_that_no_model_holds` in `tests/package/test_slips.py`.
