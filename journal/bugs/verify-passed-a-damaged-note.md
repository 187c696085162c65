# `verify` passed a damaged note or record of a launch

**How it showed.** `status` showed "(this note is damaged)", and `verify` ended with 0. A lost note or record of a launch went unnoticed altogether.

**Found by.** An independent test of the operator's tools.

**Cause.** Nothing checked `provenance/`, and no record names its files. The marks of ends lie there too, and decide where a fork without a time begins.

**Fix.** Each of those files has a `.copy` beside it, as in the run log. Readers take whichever is sound, `verify` names the original, and a repair mends it. It also adds the copies that earlier releases did not write.

**Rejected.** Putting the copies into `log-copies/`. A reader would have to list that long folder to learn of a lost note.

**Tests.** `test_verify_names_a_damaged_note_or_record_of_a_launch`, and `tests/operating/test_each_file.py`, which removes, cuts or flips each file of a store with a fork and a closed loop.

**Cost.** One more small write for each launch, in the background.
