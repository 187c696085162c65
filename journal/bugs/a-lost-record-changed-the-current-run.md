# A lost record of the run log made the replaced run current

**How it showed.** With the last record deleted, all commands gave the run before, and `verify` passed.

**Found by.** An independent search of the operator's tools.

**Cause.** A lost end leaves no gap. The true run was not in the run log then, and any such run counted as retired.

**Fix.** Each record has a copy, which stands in for it. `verify` reports the loss, and `--repair` mends it. Later records also count without the first if they name a run that is there.
Where there is no copy, a run that the run log lacks and that was launched after the current one is an error until the user chooses.

**Test.** The last two tests in `mending.rs`.

**Cost.** One more small write when a run begins, is restored or is removed. An older store that is copied over a newer one now needs a `restore`.

**Rejected.** An error for every run that the run log lacks. A mirror that deletes nothing has such runs, and has to open.

**What is left.** A lost record of a restore shows by nothing but its copy. So it goes unnoticed in a store of the earlier release that has not been repaired since, or if the copy is lost too.
