# Weights that were set after the last step missed extensions and copies

**How it showed.** `rv.run(model, store, longer)` went on with the weights before them, and `simulation.results.save` copied those. Their file could be lost without a word from `verify`.
They stayed if the script dropped that call and had no `close`, and a launch with `change_at` got them although the run had gone on without them.

**Found by.** An independent test of [the first fix](inputs-after-the-last-step-were-lost.md). The rest came from reading the code.

**Cause.** Only a launch that named the store as its model looked for them, and only at the log's end.

**Fix.** One function, `last_inputs_within`, says which such inputs a run has: those at its end, and those with which it has gone on. Every launch but a script's own makes them a change of its model, with a warning unless it names the store.
The choice of a run refuses a model that lacks them, so `overwrite` gives a run of the model alone, and no race passes them by. A run that branches off keeps them, and `save` writes them into its copy.
The file has a twin in `inputs/`, and both are read, verified and mended as records are. A script that ends without `close` takes them back unless Python has seen an error.

**Test.** `tests/package/test_last_inputs.py`.

**Cost.** Two listings for each choice of a run, and a second small file.

**Tried in vain.** On paper: refusing `rv.run(model, store)`, as it is refused if the script has taken one more step. That is the usual way to extend a run.
