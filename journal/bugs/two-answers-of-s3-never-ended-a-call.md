# Two lawful answers of an S3 service made a launch wait without end

**How it showed.** If a listing ended with an empty `NextContinuationToken`, a launch asked for the first page again and again, and printed nothing. If a range was answered with 200 and the whole object, a launch that extended a run
said that the store was "slow or unreachable" for good.

**Found by** reading other projects' bug reports, scality/cloudserver#4622 and apache/arrow-rs-object-store#806, and giving a mock those habits.

**Cause.** `list_paginated` hands an empty token on, and only `None` ended our loop. The client makes an error without a status of a 200, and such an error counts as a passing one.

**Fix.** An empty token ends a listing. After such a 200 the object is read whole, and the range is cut from it.

**Cost.** On such a service the object is requested twice, since the client drops the first answer.

**Test.** `test_a_listing_may_end_with_an_empty_token` and `test_a_range_may_be_answered_with_the_whole_object`.
