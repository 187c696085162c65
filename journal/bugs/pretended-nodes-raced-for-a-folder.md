# The pretended nodes of an MPI test raced for one folder

**How it showed.** Under load, `mpirun` now and then ended with the code 213 and "File exists", before Ranvier had started.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** The tests gave each lab its folder for MPI's files as an option. `mpirun` passes that on, so it overrode the `TMPDIR` that each pretended node gets, and all of them have one host name.

**Fix.** The lab's folder is given as `TMPDIR` too. No test's limits, timing or workload changed.

**Test.** Of 210 launches on three such nodes, 11 failed before and none after.

**Cost.** None.
