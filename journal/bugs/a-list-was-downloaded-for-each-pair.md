# A list between unions was downloaded once for each pair of populations

**How it showed.** On S3, a list of 4.5 MB between two unions of 8 populations was downloaded 64 times when its file was gone. That filled `TMPDIR`, ended the machine, and kept the run from being resumed.

**Found by.** A tester of the core.

**Cause.** A network holds such a list once for each pair. Three of the four loops that fetched lists did so for each.

**Fix.** All four are now `Store::fetch_lists`, which finds each list once.

**Test.** `test_ranks_go_on_with_one_copy_of_a_list_between_unions` in `tests/package/test_s3.py`.

**Cost.** None.
