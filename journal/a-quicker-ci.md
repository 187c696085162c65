# A CI that builds twice, and runs its suites side by side

**Decision.** `make test` first builds everything on all cores, and then runs all suites at once. Those that rest on timeouts get 3 of every 8 cores. `.ci/run` calls it, with the lints, the docs, MPI and Ceph beside.

**The problem.** CI took 35 to 40 minutes on 32 cores, most of which were idle. Timed apart, the Rust tests need 61 minutes of processor time and the Python tests 16.

| cause | remedy | what it gains by itself |
|---|---|---|
| The package rebuilt all 313 crates that the command had just built: maturin's `strip` is a setting of the profile, and a build of the whole workspace gives `log` other features | Strip only wheels. Build the command with the package's features | 1.5 minutes, and 300 crates |
| The tests were built again with MPI | Build them once, with it. The one test of a build without MPI asks the package's command | a second build; not timed |
| `cargo test` runs one binary after the other, and each ends with a single long test, of up to 136 s | cargo-nextest, with the longest tests first | the whole Rust suite takes 4 to 5 minutes |
| Six suites in turn, of which three mostly wait | `make --jobs`, with `taskset` | about 5 minutes for all but Ceph |
| Three suites on Ceph in turn: 5.2, 2.4 and 0.9 minutes | Each has a cluster of its own, side by side | 3 minutes |

No test, schedule, limit or seed changed. The first run of the new layout took 14.7 minutes while other work kept the load at 100 to 200, with Ceph's suites still in turn. The longest suite is now that of the store on Ceph, whose tests take turns at pausing members.

**A wrong guess.** We expected the tests with faults to fail beside other suites. They passed at a load of 100 without cores of their own. Those stay, since one pass shows little.

**What failed.** In a clone on `/dev/shm`, two tests of memory failed: they take the mapped files off a process's peak, and a program on tmpfs counts as shared memory. A clone has to lie on a disk.

On an otherwise idle machine, with the dependencies already compiled, all of `.ci/run` took 8.1 minutes at bbe88e9d. Of these 2.4 were the builds, and 5.3 the test that pauses processes on Ceph, which is the longest.
