# A refused heartbeat ended in a panic

**How it showed.** When a store turned read-only, or its credentials were revoked, the run ended with "`async fn` resumed after completion" and exit code 101. The reason was lost.

**Found by.** The audit of e943d4d.

**Cause.** A call that failed for good stayed among the running ones. If it was the heartbeat's, the machine waited for it once more before it signed off.

**Fix.** `PendingStoreCalls::next` forgets such a call.

**Test.** `driver::calls::tests::a_call_that_has_failed_for_good_is_not_awaited_again`.

**Cost.** None.
