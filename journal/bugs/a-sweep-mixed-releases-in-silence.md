# A sweep mixed the rows of two releases in silence

**Found by** an independent test of upgrades.

**The fault.** A row whose run had other numerics got no warning if that run had gone further than the sweep's duration.

**The cause.** The sweep meant to drop one warning, "the store already holds …", and dropped all of such a run. That also hid the warning of a parent that is gone.

**The fix.** That one warning is a field of its own, `surplus`, which a sweep does not read. It costs nothing.

**The test.** `test_a_sweep_gets_its_finished_runs_back_and_extends_none`.
