# A list that changed under a live run gave wrong spikes

**How it showed.** A rank was killed after one bit had flipped in the store's copy of a list, or on S3 after the user had written the file again with its weights shuffled.
The run ended with 0 and another digest, and `verify` passed.

**Found by.** A tester of the core.

**Cause.** A rank reads only its own row groups at each build, so it could not compute the list's digest. It checked the footer and the extremes.

**Fix.** A list has an index: for each row group its digest and the range of its targets, from one pass whose sum is the list's digest (`list/checked.rs`). A launch makes it and hands it to its ranks.
Any other reader makes it at its first read. Row groups are chosen by the index, and no longer by what the footer claims. If the store's copy fails, the original is tried.
Flipping each bit of two files also showed that the Parquet library panics on some damage, which is now an error.

**Test.** `no_flipped_bit_in_a_list_gives_other_synapses`, `ranks_rebuild_from_the_original_if_the_copy_was_damaged_meanwhile` and `a_run_ends_if_no_sound_file_is_left_for_its_ranks`.
`a_rank_reads_only_its_row_groups` now makes the index before it damages the file, as a launch does.

**Cost.** One more pass over each list in a launch and in any command that reads synapses, and a hash of each row in a build.
