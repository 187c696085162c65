# A launch barely began if S3 asked some requests to slow down

**How it showed.** With each eighth request refused, a run of a second had not ended after 500 requests.

**Found by.** An independent search against outside specifications.

**Cause.** A launch decides itself when to try again, and began its whole opening anew after any refusal.

**Fix.** A request that the service has refused as too many is repeated for half a second in a launch too. One without an answer is still left to the launch. It was tried on a mock only.

**Test.** `test_a_run_ends_although_the_service_asks_every_fourth_request_to_slow_down`.
