# Leaders of 16 machines were blamed in turn for a store that failed for all

**How it showed.** A run filled its disk, and got an epoch "the leader cannot use the store" every 17 s. If it fell below 16 machines meanwhile, `status` went on saying that the store was full while the run committed.

**Found by.** An independent test of runs with 16 and more machines.

**Cause.** The leader's write of the gathered output counted as a call on the log, whose failure needs no trial. The others tested only a small file in another folder, and passed.
That failure was forgotten only when another such write succeeded, and 15 machines make none.

**Fix.** A gathered part fails like any other: the leader's self-test writes as much among the parts, and so do those of the machines that judge it. The failure is forgotten as soon as the leader's next decision does not need that part.

**Tests.** `no_leader_is_blamed_for_a_store_that_takes_nobody_s_spikes` and `a_leader_forgets_the_failure_of_a_gathered_part_that_it_needs_no_more` in `crates/epoch/tests/simulation/full_stores.rs`.

**Cost.** A leader that alone cannot write parts is replaced one self-test later.

**Still open.** While that write hangs, the leader decides nothing else, so a machine that is lost meanwhile stays a member until it ends or times out. Only time is lost by that, since no commit could be made anyway.
