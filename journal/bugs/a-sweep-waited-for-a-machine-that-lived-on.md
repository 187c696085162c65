# A sweep waited for ever for a machine that had lost only its connection

**How it showed.** After SIGTERM to its group, `ranvier sweep` never ended. It sat in `wait` for the process of one run, which was alive and kept calling the sweep again. Once that process was killed, the sweep ended properly.

**Found by.** A whole run of CI, once, in `test_a_script_that_is_killed_and_run_again` of `tests/repeating/test_scripts.py`.

**Cause.** `KeptMachine::launch` took `News::Died` to mean that the process had ended, and waited for its status without a limit. The news means only that the connection has ended. The wait also blocked the thread that would have answered the next call.
Why that connection ended while both sides lived has not been traced.

**Fix.** The process gets 5 s to exit by itself, so that its own status can be told, and is then killed. The run fails with that status, and its commits stay.

**A wrong guess.** Freezing the process with SIGSTOP does not reproduce the hang. A launch whose machines are all frozen is waited for on purpose, since they may only be paused.

**Test.** `a_lost_process_that_lives_on_is_killed` in `crates/run/src/live/kept.rs` covers the wait. No test cuts the connection of a live sweep.

**Cost.** None in a sweep that loses nothing.
