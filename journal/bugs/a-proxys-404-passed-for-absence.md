# A proxy's 404 passed for an absent object

**How it showed.** Behind a gateway that answers 404 with a page of its own, as a proxy without a route does, a read gave "absent" and a deletion "done". By the code, `append` then takes the record before its own for lost, and deletes
its own, which others may have seen as a commit. A launch or a follower takes its run for gone, `verify` calls sound parts missing, and a removal leaves objects behind. A write or a listing ended the launch, though another gateway worked.

**Found by.** A tester of the core.

**Cause.** Every 404 but `NoSuchBucket` counted as the store's word that there is no such object.

**Fix.** Only `NoSuchKey` says that, or `NoSuchUpload` for an upload. Any other 404 is a gateway that does not answer, so the call goes to the next one, or is waited for. The answer to a HEAD has no body, so a GET confirms it.

**Test.** `only_s3_itself_can_say_that_an_object_is_absent` and `a_call_gets_past_a_proxy_that_has_lost_its_route`, in `backend/s3/tests.rs`. They show the backend's answers. What its callers made of them was read, and not run.

**Cost.** One more request for the date of an absent object. A proxy must pass on the bodies of S3's errors. An endpoint that is no S3 at all is waited for, with a message, like one that is down.

**Tried in vain.** Nothing.
