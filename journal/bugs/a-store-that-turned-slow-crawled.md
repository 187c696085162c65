# A store that turned slow during a save was written at a crawl

**How it showed.** From the first part of a save on, each write took 3 s. The 50 MB were not saved in 90 s. They took half a minute if the store had been as slow from the start.

**Found by.** The audit of e943d4d.

**Cause.** The machine took its late heartbeats for a queue of its own parts, and [lowered its limit](../limiting-uploads.md) to one part of 256 KiB. It put at most 2 s of the delay down to the store.

**Fix.** If more than that remains for a whole timeout, the machine begins no part until it has timed a heartbeat without any. A link that is slow for its own parts is quick then, and nothing changes. A store that is still slow is
allowed four times that delay. What was measured may be the queue of other machines, and they could outbid each other. So the allowance ends at half the timeout, where nobody seems dead yet, or at the whole timeout for a machine that saves alone.
That run now takes 45 s.

**Test.** `a_store_that_turns_slow_for_all_in_the_middle_of_a_save_does_not_hold_it_back_for_good` now goes up to 6 s a call. `nor_does_a_slow_store_hold_back_several_machines` and
`machines_that_share_a_slow_link_do_not_outbid_each_other_until_they_seem_dead` are for several. All three use a model of the link. The runs on Ceph were not repeated.

**Cost.** Where even the smallest parts delay a heartbeat by over 2 s, a machine pauses for one heartbeat in each timeout, and the queue of several may grow to 4.5 s.

**Beyond those bounds** a store still crawled, since only a pause of all machines at once can tell it from their own queue. That pause needs no message. A delay beyond the bound is beyond it for every machine, so each lowers
its limit and pauses, and it now stays paused while the delay lasts, for up to eight calls. If the queue was theirs, it drains, and the pause ends. If not, the bound rises by steps of half a timeout, up to the two timeouts after
which a heartbeat is given up. All machines have the same steps, so one that measures the queue of the others gets no more than they have. `nor_does_one_that_takes_more_than_half_the_timeout` goes up to 14 s a call, and
`a_queue_that_the_smallest_parts_of_many_machines_make_is_not_taken_for_a_slow_store` is the other side. Both use the model, whose calls are all alike. No real store was tried.

That costs one pause of 36 s or more. Where a call takes just under a step of the bound, the limit grows by only a few percent with each round of parts.

**Found later.** A tester of that fix tried it on Ceph, with a save of 160 MB, once for each case. Three machines took 221 s at 5 s a call, where they had not committed in 482 s before, and 674 s at 7 s a call. One machine at 9 s a call had written 124 MiB
after 690 s, against 9 MiB before, and needed 264 s for all if the store was slow from the start. A round of parts takes two or three calls there, and one in the model. With three, and with calls that differ by a quarter, the model showed three causes:

- The limit grew by the ratio of the bound to the whole delay, though parts add nothing to what remains without them. It now grows by what is left of the bound, as far as that is safe if the rest is other machines' queue.
- A delay just under a step of the bound left no room to grow, and never led to a pause. Now all machines pause when it is within a factor of 1.4, and the bound rises that far above what lasts.
- A machine that saves alone took the same care as several. It now takes what it measures in a pause for the store's own.

| calls for 160 MiB in the model, where 24 do if the store was always so slow | 2 s | 4.2 s | 5 s | 7 s | 9 s | 12 s |
|---|--:|--:|--:|--:|--:|--:|
| one machine, before | 78 | 37 | 43 | 85 | 64 | 259 |
| now | 40 | 31 | 31 | 34 | 34 | 34 |
| three, before | 43 | 175 | 50 | 92 | 64 | 259 |
| now | 40 | 38 | 38 | 41 | 40 | 40 |
| three with uneven calls, before | 265 | 1,537 | over 2,000 | 138 | over 2,000 | 1,871 |
| now | 48 | 68 | 37 | 101 | 60 | 42 |

On Ceph, once each, three machines at 7 s a call then took 311 s, and one at 9 s took 345 s. In the simulation, where calls differ by a factor of four and take up to 12 s, a run got a fifth less far with the further pauses than without.

The test is `a_store_that_turns_very_slow_takes_at_most_twice_as_long_as_one_that_always_was`. The cost is more pauses: for one heartbeat where a lone machine is late at its lowest limit, and for all machines that save while calls take over 3.2 s and four times what they did before.

**Tried in vain.** Judging a pause by its mean delay, and letting the delay pass its bound by a quarter for one round. With either, machines on one slow link outbid each other, to delays of 27 s and of 7 s.

**Narrowed later.** A finer sweep of the model, with three machines and uneven calls, showed bands in which the save took over 1,000 calls: around 2.5 s, 4 s, 7.5 s and 11 s a call. There the quickest calls are within a bound and the slowest are not.
A pause now also begins if the quickest is only near the first bound, and the bound rises twice as far above what has lasted. Three of the bands now take 37 to 43 calls. No real store was tried.

**Still open.** From 2.75 to 3.5 s a call it takes 50 to 71 calls, and from 3.75 to 4.25 s still over 1,000. `so_does_an_uneven_one_for_several_machines` is the expected failure.
Pausing further below the bound, or for the full time at a second pause, mended that. With either, machines on one slow link outbid each other.
