# A service that sends version ids was refused for keeping versions

**How it showed.** A mock of Cloudflare R2 was refused, which 7a0b10e0 had used.

**Found by.** An independent search against outside specifications.

**Cause.** Any version in the answer to a creation counted as versioning.

**Fix.** The first such answer makes the process replace an object and ask for its first version. The bucket is refused unless that is gone, and so also if the question is denied. R2 itself was not tried.

**Test.** `test_a_bucket_that_names_versions_and_keeps_none_is_used`.

**Cost.** Four small requests for each process on such a service.
