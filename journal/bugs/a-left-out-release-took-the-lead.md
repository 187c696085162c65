# A machine of the last release took the lead of a run that had left it out

**How it showed.** The leader died, and that machine won the race for the next record. The sound machines exited with an error, and their work was dropped.

**Found by.** A tester of [the rule that keeps releases apart](a-mix-of-releases-passed-the-commit.md).

**Cause.** A machine gave way to any leader of another release, also to one that had only just claimed its own run.

**Fix.** A claim of an earlier release has no keys. The machines of the last epoch take such a claim for a vacancy, and claim the lead back at once. They keep their work, as in any change of leader.

**Test.** `a_machine_of_an_earlier_release_that_claims_the_lead_is_deposed_at_once` in the simulation. With the released command it won the race in three runs of three, and the survivor kept its work.

**Cost.** One more record. If all sound machines pause until the other has begun to compute alone, they still exit.
