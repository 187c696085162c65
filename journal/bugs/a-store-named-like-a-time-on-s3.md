# On S3, `--from warm@50` forked `warm` although a store was called `warm@50`

**How it showed.** The fork had the other store's seed, without a word.

**Found by.** An independent search of the operator's tools.

**Cause.** Only a directory was looked for under the whole name.

**Fix.** A launch or a sweep looks there on S3 too, and refuses with both spellings.

**Test.** `test_a_name_that_is_both_a_store_and_a_time_of_another_is_refused`.

**Cost.** A few listings for each such name.

**Found later,** by a tester of this fix. It spelt the number anew, and so missed `warm@050`. A name now keeps the spelling that it was given.
