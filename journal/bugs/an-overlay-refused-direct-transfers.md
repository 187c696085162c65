# No large part could be written or read on an overlay without direct transfers

**How it showed.** The first commit of 4 MiB or more failed with "Invalid argument", which 7a0b10e0 did not.

**Found by.** An independent search against outside specifications.

**Cause.** An overlay accepts `O_DIRECT`, and refuses the transfer.

**Fix.** Such a transfer is repeated through the cache.

**Test.** `test_a_store_works_on_an_overlay_of_a_file_system_without_direct_transfers`.
