# A stop during a launch's checks on S3 printed a panic

**How it showed.** In 25 of 80 stops at the first requests, a panic of the timer followed the orderly message. The exit code was right.

**Found by.** A tester of the operator's tools.

**Cause.** The checks are left behind on their own thread, so that a stop need not wait for them. They met the runtime as it shut down.

**Fix.** Once a command has its outcome, the panics of what it has left behind are not printed. Keeping the runtime alive instead would also keep the tasks that end a sweep's children.

**Test.** `a_stop_while_a_launch_checks_its_store_on_s3_is_orderly` in `crates/cli/tests/processes/faults.rs`.

**Cost.** None.
