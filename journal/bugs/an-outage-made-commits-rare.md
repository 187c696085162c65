# Commits stayed rare after an outage of the store

**How it showed.** A disk was full for two thirds of a run. When it had room again, the window that had been waiting was committed, and then nothing until the end.

**Cause.** The leader asks for no window that would still be on its way when the run ends. It judged that by the time of the last commit, which included the outage. The same time lifted the bound on how fast windows may grow after a stall.

**Fix.** Both now go by the shorter of the last two commits.

**Test.** `commits_come_every_second_again_after_an_outage_that_was_longer_than_the_rest_of_the_run`.

**Cost.** A store that is really slow is believed one window later, so a short run on it may save once more. Two outages that strike two windows in a row still pass for a slow store, for one window.
