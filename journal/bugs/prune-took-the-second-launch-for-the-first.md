# After one flipped bit, `prune` deleted a colleague's run

**How it showed.** A colleague had made the run, and the user had extended it. The record of the first launch was damaged.

**Found by.** An independent search of the operator's tools.

**Cause.** A record that cannot be read was left out, so the next launch counted as the maker.

**Fix.** The maker of such a run is unknown, and `prune` keeps it.

**Test.** `test_the_maker_of_a_run_is_unknown_if_the_record_of_a_launch_is_damaged`.
