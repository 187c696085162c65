# A stop gave up on machines that worked

**How it showed.** In three cases a stop committed nothing.

| case | cause | fix |
|---|---|---|
| One area had just become busy, and its rank was 512 slow steps behind | Only replayed steps counted as progress | All steps do |
| All were stopped, and one machine's save hung | Machines that were leaving did not count as at hand. And a late machine got as long as the whole window had taken | They count, one is enough, and in a stop the late one has two timeouts to write a part |
| A spare with a shorter duration took the lead | Each epoch ended at its leader's duration, so the survivors dropped their work | A leader whose end they have passed leads without being a member, and leaves with their next commit |

**Found by.** An independent search of the cluster under faults, which also read the causes from the code.

A tester of these fixes found two more. The first measure of a recovery's progress had the followers' steps of the epoch before, so real progress stayed below it. It now has only those of its own epoch.
And a script's ranks proposed a last step before they knew what work they kept. They now hold the schedule back until then, which has no test here.

**Test.** The last tests of the simulation's `stops_with_losses.rs`.

**Cost.** A stop lasts as long as its slowest rank needs to reach the quickest.
