# Epochs that were given up hid the next loss

**How it showed.** A repair had given up the epochs 2 to 4. Two launches took the numbers 2 and 3, and the second lost its records with their copies. `status` said `finished`, and `verify` passed. No release had this bug.

**Found by.** An independent test of the operator's tools.

**Cause.** The mark excused all parts with those numbers for good. The new parts can have the very names of the old ones, so no listing tells them apart.

**Fix.** A launch whose first epoch has such a number notes that in the mark, once the epoch is in the log. The mark is void for a log that lacks that epoch. A note before the epoch would get the other machines of the same launch refused.

**Test.** `test_a_launch_that_is_lost_in_an_epoch_that_was_once_given_up_is_missed`.

**Cost.** One read for each later launch, beside its work. A loss of only the later epochs of one launch stays unnoticed under the mark. The run is then short of its end, and says so.
