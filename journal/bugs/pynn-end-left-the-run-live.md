# PyNN's `end` left the run live

**How it showed.** After `end`, `save` refused the run as live, and `setup` in a forked pool raised an error about its parent's simulation.

**Found by.** An independent search of the clients.

**Cause.** `end` only committed, and `setup` closed the earlier simulation whoever owned it.

**Fix.** `end` closes it, and a later `run` goes on in a fork. A forked process leaves its parent's simulation alone.

**Test.** `test_end_finishes_the_run` and the next in `tests/pynn/test_stores.py`.

**Cost.** A `run` after `end` builds the network again, and takes a further store.
