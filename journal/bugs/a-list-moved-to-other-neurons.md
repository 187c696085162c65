# The synapses of a list on a union moved to other neurons in a sweep

**How it showed.** After `connect(E + I, X, weight=W)` and a larger E, neurons of E had the inhibitory synapses. And the very `FromArrays` that `I + E` had been connected with counted in the order `E + I` if a sweep gave it again.

**Found by.** A tester of the Python package.

**Cause.** A list counts within its ends, and nothing compared those before and after an override. `connect` renumbers a list into the model's order, and `set` did not know that.

**Fix.** Overrides are refused if they keep a list and give one of its positions to another neuron. They are judged together, so a new size with a new list passes. Python refuses a new `FromArrays` for a projection that it has renumbered.

**Test.** In `tests/package/test_parts.py`: `test_the_synapses_of_a_list_do_not_move_to_other_neurons` and `test_nor_does_a_new_list_count_in_another_order_than_the_one_that_it_replaces`.

**Cost.** A model file whose list was made for the size that `--set` gives it has to name that size itself.

**Found later.** A tester of the fix noted that the model of a `Run` does not know of the script's order. The list's summary now says that it was `renumbered`, so a run knows it too
(`test_the_model_of_a_run_knows_that_its_script_counted_a_list_in_another_order`). A tester of that found that the runs of a sweep did not, so a saved model says it too.
