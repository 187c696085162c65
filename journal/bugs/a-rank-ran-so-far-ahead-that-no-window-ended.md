# A rank ran so far ahead that no window ended

**How it showed.** When an area that feeds nobody got busy, or areas were joined by nothing or by projections without synapses, no commit came for minutes, and SIGTERM saved nothing.
With a long `--window`, the spikes of the quick rank piled up in the slow one: 1 GB where 50 MiB were planned.

**Found by.** The audit of e943d4d.

**Cause.** A window cannot end before the step of the fastest rank. The leader held that rank back by a limit, which travelled through the store and so had to be seconds ahead, at the
speed of the past. It had been patched four times: no limit for ranks in lockstep, a wide one for ranks that seemed to keep together, an exception for idle ranks, and another for
the start of an epoch. The test for lockstep counted empty projections, there was no limit at all with `--window`, and nothing counted bytes.

**Fix.** One rule, among the ranks themselves: none gets further ahead of the slowest than the shortest *lead* of any. A rank's lead is the steps that take it a second, or that fill
its part of a twentieth of a rank's memory with spikes, within 32 to 512 steps. The upper bound is what helps when the speed changes at a stroke. All ranks of an epoch, idle ones too,
form a tree over their own links, whichever transport and routes they have, and tell each other the least step and the shortest lead: `crates/exchange/src/pace`. The slowest rank is never held,
so this cannot deadlock. The leader's limit with its four patches, and `Plan::keeps_in_lockstep`, are gone.

An end that was proposed at the old speed could be far away too. If one is overdue the leader now asks again, and an earlier end takes its place.

**Test.** In the simulation, `pace.rs` and the family `so_do_schedules_whose_ranks_no_spikes_keep_together`. All other families run with the rule too.
`ranks_that_few_spikes_join_keep_within_a_lead_of_each_other_and_all_finish` tries it on generated plans, direct and relayed, with frames in any order.
With processes, `a_rank_that_is_far_quicker_than_its_listener_does_not_fill_that_one_s_memory`. The test of 16 windows now has windows of one step, since a lead may be shorter than its old ones.

The schedules of that family have up to 500 steps, where the others have 120, and at first they were given no more time. Seeds 7000001906 and 7005000964 ran out of it. Their traces show no stall: with a delay
of one step and exchange through a hub, each step waits three ticks for its input to be passed on. So each step beyond the 120th now gets a tick for each of the six hops that the longest route can have, and the allowance for faults is as it was.

**Cost.** A frame of some ten bytes each way on each link of the tree, usually every 64 steps. Ranks that exchange no spikes now have links, and so can be parted by a partition.
They take at most 512 steps in a round trip through the tree. One window may still last for 512 steps that have just become dear.
halvard-small on 32 ranks sends 206 messages a step, where it sent 204. Its time and the microcircuit's were measured only on an overloaded machine, whose noise hid any difference. Their digests are the same.

**Tried in vain.** At first an end was overdue a window's time after its request. Where answers took longer than that, one request followed the other, and the ranks hardly moved: 8 of 8,000 schedules did not finish.
