# The record of a launch was written where its store had been

**How it showed.** A store was moved away while the launch still read its git repository. The launch made a new directory in the old place for its record, and then took its run for gone without waiting. Below an empty mount point it would do the same.

**Found by.** A tester of the core.

**Cause.** `ProvenanceWriter` had a handle of its own, which had never seen the directory, and so took it for one that was yet to be made.

**Fix.** It shares the launch's handle.

**Test.** `overwriting::the_record_of_a_launch_is_not_written_where_its_store_has_been`.

**Cost.** None. If the store is away at that moment, the launch warns that the record may be missing.

**Tried in vain.** Nothing.
