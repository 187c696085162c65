# A healthy machine was left out for having more to save

**How it showed.** In the simulation all machines had equally narrow links to the store, and one was lost. In at least 13 of 24 runs a survivor was then left out, and the other had to save everything.

**Found by.** A test of quotas, which had been written to allow it.

**Cause.** The leader judged only by how long after the others a machine had saved its window.

**Fix.** Heartbeats tell how fast the last part of a state was written. A late machine with over a quarter of the others' rate is left out only if it writes no part at all, for the usual time and four times what a part takes them.
One on a much poorer link is still left out, since the run is faster without it.

**Tried in vain.** Counting the window's time in earlier epochs, and comparing the bytes written since the window began: after a loss those are none on either side. The rate alone did not do either, since one part took longer than the usual time.

**Test.** `on_equally_narrow_links_no_survivor_is_left_out_for_having_more_to_save`. That test of quotas now keeps its links narrow to the end, and allows no such eviction.

**Cost.** Where parts take seconds, a machine whose writes hang is left out later, by up to four times the usual time.
