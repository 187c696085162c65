# A sparse matrix that lacked a synapse gave it a delay of 0

**How it showed.** A transposed matrix of delays passed in silence. So did one of weights beside a mask, and one of a parameter.

**Found by.** An independent test that carried out an ordinary study.

**Cause.** Missing entries were read as 0. Only the ban on delays of 0 had caught that, until it was lifted.

**Fix.** A sparse matrix needs an entry for each synapse, which may be a stored 0. The one exception is the weight of `AllToAll`, which asks for just those synapses.

**Test.** `test_a_synapse_without_an_entry_in_a_sparse_matrix_is_refused` and the test after it in `tests/package/test_meant_inputs.py`.

**Cost.** A script that means the zeros gives `.toarray()`. Only a matrix that yields a 0 is searched.
