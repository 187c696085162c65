# One gateway that had lost its cluster ended the machines that used it

**How it showed.** Ceph fenced one of three gateways, which then answered every request with `403 InvalidAccessKeyId`. Each machine and follower whose favourite it was ended.

**Found by.** A tester of the core.

**Cause.** A refusal was final, and the other gateways were not asked.

**Fix.** A denial, a missing bucket and a wrong time are final only if every gateway says so, or if none serves the call and none has ever served the process.

**Test.** `a_refusal_by_one_gateway_is_not_final`. The table of errors in the same file now expects two tries for two of its rows, with the same verdicts.

**Cost.** Wrong keys take a request to each gateway. If keys are revoked while one gateway is down, the run waits and gives both reasons.

**Found later.** A tester of that fix found that a user who may only read waited for ever while one gateway was down. `AccessDenied` is final again if no gateway serves the call (`a_reader_is_denied_a_write_although_one_gateway_is_down`).
