# A lost record needed a backup, and a lost last one passed for a shorter run

**How it showed.** With states kept, 30 of 40 commits were deleted, and `verify` found all 10 windows sound.

**Found by.** A second independent search of the operator's tools.

**Cause.** Records had no copy, and only a missing last state showed a lost end.

**Fix.** Each header and record has a copy in `log-copies`, from which a repair makes it anew. A copy that follows the last record is an error for whoever opens the run.

**Test.** `mending::any_record_that_is_lost_or_torn_is_an_error_until_it_is_made_anew_from_its_copy`, and `tests/operating`.

**Cost.** The log takes twice its room and files. One more read whenever a run is opened.

**What failed.** Writing the copy of a commit within its append. Where the store is slower than the windows, the simulation lost 2 to 3%.
Any further call of the protocol also shifts all of its seeded schedules, and each of four such shifts failed two to four tests for reasons that have nothing to do with copies: stops of over 30 s, one that left 9 steps uncommitted,
a live machine that was left out after a loss while hints came late, and limits that only some seeds meet. Those are not mended here. A launch now writes its copies beside the protocol, as it does its provenance, so the simulation has none.
Copies in `log` itself would break scripts that read every file there.

**What is left.** A backup of a live run can have copies of later records than its log. It has heartbeats too, so readers accept it. They therefore also accept a killed run that has lost its last record, which only `verify` reports.
