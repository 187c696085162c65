# A machine ended if one start of a rank failed

**How it showed.** A rank was killed, and the system refused the process for its successor once, with `EAGAIN`. The machine ended with "cannot start a rank". Nothing committed was lost.

**Found by.** A tester of the core, by reading.

**Cause.** Any error in starting a process was taken for one that lasts. But a host is short of processes or memory above all when it has just killed a rank for that.

**Fix.** After `EAGAIN` or `ENOMEM` the start is tried four more times within 2 s, by a machine and by a relay.

**Test.** `busy_host::a_lost_rank_is_replaced_although_its_host_has_no_process_at_first`.

**Cost.** A limit that lasts is reported 2 s later, and Ctrl-C may wait as long. A rank that has its process but cannot get its threads still ends the machine at once, with a message.

**Tried in vain.** Nothing.
