# Two valid ways to choose neurons were refused

**How it showed.** `E[1::2][25:]` of 100 neurons gave "stop: 101 is not allowed", and `record_signal` refused indices that do not ascend.

**Found by.** An independent search of the clients.

**Cause.** Both were spelt for the model as Python had them. A slice of a `range` can end beyond it.

**Fix.** A part ends within what it is taken from, and the indices of a signal are sorted.

**Test.** The last two of `tests/package/test_parts.py`.
