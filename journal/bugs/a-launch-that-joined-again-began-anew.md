# A launch that joined again made a new run in the place of its removed one

**How it showed.** A launch was joining its run again with a new secret when the store was emptied. It began another run at time 0, where it would at any other moment have said that its run was gone.

**Found by.** The author of [another fix](an-extension-began-anew.md), by reading.

**Cause.** It joins again as a new machine, which creates a run if it finds none.

**Fix.** From the second time on, its store expects the run that it has left.

**Test.** `a_launch_that_joins_again_makes_no_new_run_if_its_own_is_gone` in `secret.rs`.

**Cost.** None.
