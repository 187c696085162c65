# A repair spoilt a sound store of format 3, and passed a damaged one

**How it showed.** After `verify --repair`, a store with 16 records or more failed `verify` for good. One with a damaged header passed, though its own release reported it.

**Found by.** An independent search of the operator's tools.

**Cause.** The repair wrote a checkpoint of format 4 for records that have no links, so it never agreed with them. Readers take either header of format 3, and `verify` only read as they do.

**Fix.** A log of an old format gets no checkpoint and keeps its own. One that the earlier release wrote there is skipped, and a repair deletes it. Both headers are checked, and each is made anew from the other.

**Test.** `mending::a_repair_leaves_a_sound_old_store_with_a_long_log_as_it_is`, `so_it_is_in_an_old_store` and `a_lost_header_of_format_3_is_made_anew_from_the_other`.

**Cost.** None.
