# A link as `.git/HEAD` published a private file

**How it showed.** A run in an unpacked folder recorded a token of 40 hex digits as its git commit.

**Found by.** An independent search with bad input.

**Cause.** The digits of `HEAD` were recorded without a look at what they name.

**Fix.** They are recorded only if the repository has that commit.

**Test.** `test_a_link_in_an_unpacked_store_does_not_publish_a_private_file`.
