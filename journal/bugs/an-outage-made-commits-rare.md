# Commits stayed rare after an outage of the store

**How it showed.** A disk was full for two thirds of a run. When it had room again, the window that had been waiting was committed, and then nothing until the end.

**Found by.** The audit of e943d4d.

**Cause.** The leader asks for no window that would still be on its way when the run ends. It judged that by the time of the last commit, which included the outage. The same time lifted the bound on how fast windows may grow after a stall.

**Fix.** A commit during which the store failed is no longer measured. Of the others, the shorter of the last two counts, since a paused machine can lengthen one too.

**Test.** `commits_come_every_second_again_after_outages_that_were_longer_than_the_rest_of_the_run`.

**Cost.** A store that is really slow is believed one window later, so a short run on it may save once more. So may a run whose parts take over 16 s each, which counts as failing.
