# An outage of the store ended a repair, and lost its work

**How it showed.** A repair simulates from the run's start, perhaps for hours. If S3 was away for more than 5 s when it came to write a window, it ended, and had to begin again.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** It used the handle of any command, which gives up soon so that a person hears of a service that is down.

**Fix.** Once the store has been verified, a repair takes a handle `with_patience`. Its calls wait for as long as the store is away or full, in a directory too, and say so once.

**Test.** `a_patient_caller_outlasts_an_outage_of_an_hour_and_is_told_once`, in simulated time, and `lost_log::a_repair_waits_for_a_full_store`.

**Cost.** A repair on a store that never comes back must be ended by hand, as a run must.
