# A stop waited for the instructions of a dead script

**How it showed.** Once in the campaign, the machines of a closed loop took 24 s to end after their script was killed.

**Found by.** The campaign. That case left no trace, so the cause was found by reading, and shown in the simulation.

**Cause.** The script's last instruction reached only some machines. Those proposed a last window's end that the others could never reach, and all waited out the stop's 25 s.

**Fix.** A proposal says how far the rank's instructions lead, and a machine says when its script is gone. The leader then gives that window up at once.

**Test.** `machines_do_not_wait_for_the_instructions_of_a_script_that_has_died`.

**Cost.** None. The window was lost before too, and the script computes it again.
