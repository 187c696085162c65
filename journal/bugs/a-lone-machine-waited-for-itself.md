# A launch for one machine waited for itself

**How it showed.** In the schedule 32005134 a lone machine was paused. A spare claimed the lead, and was stopped before it had made a plan. The first machine woke, halted its ranks and waited for ever, without a message.

**Found by.** The seeded simulation, on fresh seeds, and a tester who read the code.

**Cause.** A machine that can only run alone takes the lead only when all members of the last epoch are gone. It was itself that member.

**Fix.** It defers only to the others.

**Test.** `a_launch_takes_the_lead_back_from_a_spare_that_claimed_it_and_was_lost`.

**Cost.** None.
