# A test of spoilt heartbeats passed only when it tested nothing

**Found by** repeating the whole of CI: it failed in one run of three, and in none of 200 alone.

**The fault in the product.** If the heartbeat of a live run on this host was garbled, `remove` said that the run "may be live", and named no process. It still refused. `machines_present` put "a heartbeat is garbled" before "the log names a process, and it runs", and `remove` reads only the first.

**The fault in the test.** Its first half deleted the heartbeat. Its second half then garbled every file of an empty folder. Only if the next heartbeat came in between did it reach its case, and then it rightly failed.

**The fix.** Any process that is seen to run comes first. The test waits for a heartbeat, spoils it, and ends a case only with an answer that came while the file was still spoilt.

**A wrong guess.** Pausing the run would have kept the file spoilt without any waiting. But a paused process does not count as running, so that is another case.

**The test.** `a_run_on_this_host_is_live_whatever_has_become_of_its_heartbeat`.
