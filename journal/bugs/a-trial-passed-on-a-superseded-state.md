# A trial of the store passed on a state that was gone

**How it showed.** A machine that could not read any state was left out, and then joined again. The test of that case failed whenever an unrelated call on the store shifted the simulation's random numbers.

**Found by.** The author of another fix.

**Cause.** A trial reads from the state that its machine last heard of. If that had just been collected, the read found nothing, and counted as a success.

**Fix.** The trial then reads the log, and tries the next state, up to three in all.

**Test.** `so_is_one_that_can_read_all_but_the_state_whether_it_leads_or_not`, which now plays eight seeds.

**Cost.** A few small reads in such a trial.

**Tried in vain.** Nothing.
