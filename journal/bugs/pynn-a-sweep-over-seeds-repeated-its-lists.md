# A sweep over the seeds of a PyNN store repeated its lists and values

**How it showed.** Each seed had the same listed synapses, values of cells and weights of background input, although the script would have drawn many of them anew.

**Found by.** An independent search of the clients.

**Cause.** The script's process draws those, and the stored model has only the numbers.

**Fix.** Such a model has `drawn_with_seed`, and refuses any other. That is so if the simulator's own generator has drawn for the script, or if a rule's draws were listed and the model has any list, since a script can copy from one to the other.
Numbers from a `NumpyRNG` do not count: the script gives them with any seed.

**What is not seen.** A script can also compute the parameters of cells from a rule's synapses. To refuse that, reading a projection would have to change the model.

**Test.** `test_the_model_of_a_store_refuses_a_seed_that_would_repeat_its_draws` in `tests/pynn/test_seeds.py`.

**Cost.** None. Stores of earlier releases lack the key, so their sweeps still repeat those numbers.
