# A machine that could not use the store halted the run

**How it showed.** With `EIO` on a leader's syncs, or on any machine's reads, nothing was committed for as long as that machine's heartbeats arrived. On S3 a wrong MTU did the same.

**Found by.** The audit of e943d4d.

**Cause.** A leader was replaced only if it was silent. A member was left out only if the others had saved a window and it had not, but a machine that cannot read keeps all from ending one.

**Fix.** Comparing what machines happen to be doing cannot tell a bad machine from a bad store, since one may load gigabytes while another has nothing to write. So both sides do the same
thing. A machine whose calls fail makes a *trial*: it writes 16 KiB durably, reads them back and deletes them. If that fails too, or its calls on the log do, its heartbeat says so. Whoever
watches it then makes trials as well. If all of those pass in half of their time limit, for two timeouts on end, the fault is that machine's. A member is then left out, if enough others can
use the store and no fewer than cannot. A leader is deposed. The machine goes on with its trials, and joins again once it passes. A leader whose append has failed now reads the log before it tries again,
and so learns that it was deposed.

At first the trial touched only its own file, so a machine with stale handles for everything in `state/` passed it, and halted the run as before. Now the trial of a machine
that fails to load also reads the first byte of those parts, and its heartbeat names them, so that the others' trials read the same. A part that nobody can read fails the trials of all.

**Test.** `lopsided.rs` in the simulation: machines that cannot write, cannot read, cannot load, or whose large calls hang, in fixed scenarios and in
`schedules_with_a_machine_that_cannot_use_the_store_keep_the_promises_and_finish`. `a_store_that_takes_only_heartbeats_from_all_evicts_and_deposes_nobody` is the other side.
For the parts there are `so_is_one_that_can_read_all_but_the_state_whether_it_leads_or_not` and `state_that_no_machine_can_read_evicts_and_deposes_nobody`.

**Cost.** Two fields in the heartbeat, and while there is trouble three calls a second from each machine that has it or watches it, and up to 64 more while a load fails. A launch for one machine makes no trials. The run stands still for
two timeouts, and for three more if a transfer hangs. A fault that most machines have, and some that the trial missed, were [left for later](most-machines-could-not-use-the-store.md).
