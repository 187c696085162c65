# A loss tied most machines into one lock step

**How it showed.** The large target went at 14 s a biological second on 28 of 32 machines. After a loss it took 25 s, for the rest of the run. That cost 66 s, where the standstill itself cost 15.

**Found by.** A timed run on real machines, and the plans in its log.

**Cause.** The lost machine had parts of two areas, each of which it had shared with one other machine. To replay quickly, they were spread over 14 and 16 machines. That tied all 28 working machines together with a lookahead of 6 steps, where the widest pool had had 8.
The forecast took those steps for 1.4 times as long, and they were 1.8 times. With engines that had turned out 3.8 times as slow as foretold, it took the replay and a move for dear, so no move came.

**Fix.** Where the delays between the machines have been measured, the ties are counted: the pairs of machines that a chain of shared groups joins. A plan with over a fifth more than before the loss, and 3 more, counts three times its steps, and gets no credit for a later move.
So it is taken only for the last few steps of a run, or if nothing else fits the memory. Heirs are now also chosen for having few ties.

With the costs from that log, the same loss now goes to six machines that had shared their areas with one other or none. Their steps are foretold at 1.05 times those before the loss.

**Not done.** We did not forbid every further tie. Where no machine stands by, that leaves only one heir for each area, or the machine that has the rest of it, with up to twice the work.

**Test.** `a_loss_leaves_the_machines_about_as_tied_as_they_were` in `crates/plan/tests/plan/delays.rs`. Its heirs have 6 channels with a short lookahead, and had 56.
