# A sweep took the end of one process for the loss of the next

**How it showed.** After SIGTERM to its group, `ranvier sweep` never ended. It sat in `wait` for the process of one run, which was alive and kept calling the sweep. Once that process was killed, the sweep ended properly.

**Found by.** A whole run of CI, once, in `test_a_script_that_is_killed_and_run_again` of `tests/repeating/test_scripts.py`.

**Cause.** There were two processes, and no connection had ended while its process lived.

1. The first calls the sweep, says that it is ready, gets the signal and exits. The sweep is short of CPU, and has yet to read those words.
2. The sweep sees no machine and no process, and starts a second, which is too young to have had the signal.
3. It reads the first one's words, gives that the launch, and finds the connection closed. It takes this for the end of *the* process, and waits for the second.

That was found by reading. A relay that holds those words back gives just this, but the one hang in CI left no trace that would prove it to be the same.

**A first fix, which was wrong.** The process got 5 s to exit, and was then killed. In the case above it holds no step. But a process that has really lost only its connection saves its steps as for a stop, and the kill cut off any save that took longer.

**Fix.** A launch has one process at most, and ends only when that has ended or has said how the launch went. After a closed connection it is offered again, with any interrupt, as a script does it. The timeout and the kill are gone.

**A wrong guess.** Freezing the process with SIGSTOP does not reproduce the hang. A launch whose machines are all frozen is waited for on purpose, since they may only be paused.

**Tests.** `crates/cli/tests/processes/kept_machines.rs` has both cases, with real processes behind a relay.

**Cost.** None. A run whose connection breaks now goes on, where it failed.
