# A clock that is hours off

**Decision.** On S3, requests are signed and heartbeats are dated by the service's clock, so a machine whose own clock is hours off still
takes part.

**The problem.** The protocol needs no clocks to agree, but S3 refuses a request that was signed more than 15 minutes from its own time.
Under `faketime -f +2h`, against Ceph, every command ended with advice to check the keys.

**Options.** A better message alone would still lose the machine. `object_store` signs by the system's clock and has no way to give it
another. It does let us wrap its HTTP client, so we sign again there, by the time in the service's `Date` headers, and repeat the one
request that was refused before we knew. Writing the signature ourselves is some 40 lines, but canonical paths and queries are where such
code goes wrong, so it is Amazon's `aws-sigv4`, at the price of 23 more crates in the lock file. Up to a minute of offset the first signature
stays, so a sound machine never runs the new signing code. If the service still objects to the time, the error names the clock.

**Later: one signature.** Signing twice meant parsing the library's `Authorization` header, a weak reference to its credentials, and a path that only a machine with a wrong clock
ever ran. Dropping our signer would have lost such machines, which the guarantees promise to keep. So the library's signature went instead (`skip_signature`), and `signing.rs` signs every
request. That layer also sees what the library hides. A 301 reached us as a text without a status, counted as an outage and was retried for ever; now its `x-amz-bucket-region` is in the error.
And the library keeps a token until our own clock says that it expires, so one `ExpiredToken` ended a run. One rule covers that and the clock: a request that gets a 400 or a 403 has had no effect,
and is sent once more with fresh credentials and the time just learnt. It replaced the threshold of a minute. Its price is a second upload of a part that a full Ceph refuses with 403.

**Buckets with versioning** are now refused on every service, and not only where they break conditional writes. Handling them would mean listing and deleting the versions of every heartbeat, once a second,
through calls that the library lacks. Any creation that comes back with a version is an error, so the launch's probe finds it, and the second probe that tested Ceph's conditions is gone.

**The offset.** A `Date` is rounded down to a second, and was written at some moment while we waited. So each answer bounds the offset from
both sides, and the offset moves only as far as it must. Taking the latest `Date` as the time would let every slow answer shift it.

**`status` was wrong too.** It tells a heartbeat's age by the clock, so a machine two hours behind counted as dead. On S3, heartbeats and
`status` now both use the service's time. A directory has no clock that we can ask as cheaply, so there the machines' clocks still matter to
`status`, and to nothing else. The times in the log's records are still those of the leader's own clock.

**Test:** `test_machines_whose_clocks_are_hours_off_make_one_run`, with machines at +2 h and -2 h, and `status` at +1 day.
