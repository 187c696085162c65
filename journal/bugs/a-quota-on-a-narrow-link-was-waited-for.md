# The others waited for a machine with a quota of its own on a very narrow link

**How it showed.** In the simulation one of three machines had room for 100 kB, and a link of 15 kB/s. The run never committed again. On Ceph it needed no narrow link, but only calls of 0.4 s.

**Found by.** A reviewer of [the fix for a disk that fills](a-disk-with-room-for-some-evicted-the-others.md), which caused it. A tester of the core showed it on Ceph, and thought of compression.

**Cause.** Since that fix only a trial can get a machine left out that finds no room. But trials grew only while they were quick, so that none would fail for its size alone. On a narrow link they stopped while they still fitted the quota. They also wrote zeros, which fit any quota on a file system that compresses.

**Fix.** A trial for a part that was refused for lack of room asks only whether there is room. It writes noise, grows however slow it is, and has the time limits of a part, which follow what the last call took. The heartbeat marks it, so that whoever repeats it does the same.
So a leader on a narrow link also makes the whole of such a trial before it blames another machine, and one that was left out can pass it once it has room.

**Test.** In the simulation's `large_parts.rs`: `so_it_does_on_a_very_narrow_link`, `so_it_does_on_a_store_that_is_slow_for_all_or_that_compresses` and `so_it_does_whoever_leads_and_whose_links_are_narrow_and_it_comes_back_once_it_has_room`. `a_disk_that_is_full_for_all_evicts_nobody_for_a_narrow_link` and `nor_for_calls_that_are_slow` are the other side.

**Cost.** One more field in the heartbeat, and the memory of one part during a trial. The verdict takes as long as the narrower of the two links needs for those trials. One that hangs is given up as late as a part would be.
On Ceph with calls of 0.4, 1 and 1.5 s, a tester saw no commit for 50, 101 and 174 s. 59ab0a9 took 71 s in the last case.

**Made quicker later.** Such a trial has the part's whole size at once, on the leader too, so that it blames nobody for a disk that is full for all. It makes two calls in a row in place of three. And the leader counts all the time that it took,
since the store's clock runs slowly where heartbeats do. With calls of up to 3 s, 16 seeds of the simulation commit again after 59 to 70 s without the second of these, and after 51 to 64 s with it: `and_within_a_minute_on_such_a_store`.
Ceph was not tried again. A machine that was left out now needs room for two parts to come back.
