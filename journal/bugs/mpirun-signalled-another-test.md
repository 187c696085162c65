# `mpirun` signalled another test

**How it showed.** Twice in a whole CI run, the process of a Rust test died of SIGTERM. Another time `a_spare_takes_part_in_a_recovery` waited in vain for its fourth machine.
The last two happened just as the tests of MPI were ending.

**Found by.** Reading every place that sends a signal, and then `strace -e kill,getpgid,wait4 mpirun`.

**Cause.** When a rank fails, Open MPI 4.1.4 reaps it, and then still sends SIGCONT, SIGTERM and SIGKILL, a second apart, to `-getpgid(pid)`. If any thread has got that pid meanwhile,
its whole process group dies. The CI goes through all 32,768 pids many times. When we gave a bystander's thread the rank's pid on purpose, the bystander died of SIGTERM.

That this is what happened to the spare is a guess, since that test kept no messages. It passed 221 times under load. So did 142 starts of a spare with one call held up for 1.5 s,
and 1,693 starts of four machines whose calls on the store were delayed at random.

**Fix.** Each test that lets an MPI rank fail runs in a pid namespace of its own. `Job.abort` in Python and three tests could signal the group of a child that had been reaped, and now signal only one that has not.
The tests that kill a rank look its pid up just before, and were left alone. A test of recovery that fails prints its machines' messages, their exit codes and the status.

**Test.** None, since the fault is in another program.

**Cost.** None.
