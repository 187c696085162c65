# False hints kept a run of 235 machines from committing

**How it showed.** When plans came to be made apart from the protocol, the large schedule with the seed 20 no longer finished in time. In it most hints are false, for good. Twenty epochs in
100 s committed nothing.

**Found by.** The seeded simulation, during another fix.

**Cause.** There were two. A leader decides on an epoch only when it has read the heartbeats of all whom it watches, and it watched every sender that a hint named. So machines that do not exist
kept it waiting for seconds on end. And each epoch was ended by a few other machines that seemed silent. Only their own timeouts then doubled, so all 235 had to have their turn.

**Fix.** A leader waits only for the machines that the store names. After two epochs that were lost to machines which then spoke again, each further one doubles the timeouts of all, until the next commit.
With the first alone, that schedule takes 51 epochs and 45 s. With both it takes 11 and 10 s.

**Test.** `schedules_with_over_200_machines_keep_the_promises_and_finish`, with the seeds that it had.

**Cost.** After three such epochs without a commit, a machine that is really lost is found later.

**Tried in vain.** Holding to the machines for which a plan was asked, by itself. It was kept, since a plan that takes minutes needs it.
