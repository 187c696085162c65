# A launch went on with a secret that mere readers had

**Replaced** by [encrypted connections](../encrypted-connections.md): the secret now signs only hints, and is not renewed for its rights.

**How it showed.** After `chmod -R a+rX`, or `chmod -R g-w`, of a store, a user without the right to write it read the secret, posed as a rank, and had 27 Hz committed for 94.

**Found by.** The audit of e943d4d.

**Cause.** A run kept its first secret for ever, and nobody looked at who could read it.

**Fix.** A launch compares who may read the secret with who may write the store, lists included, and renews it if there is anyone else and no machine is live. On a file system that keeps no
rights the successor is just as open, and nothing is replaced.

A machine that is only silent does not count as live. It would wake with the old secret, and an epoch with it would wait for handshakes for ever. So each machine reads the secret again once in a timeout,
and joins again if it is another.

**Test.** `a_secret_is_renewed_if_mere_readers_may_have_it_and_else_kept` and `a_machine_that_slept_through_a_renewal_joins_again_and_holds_nobody_up`.

**Cost.** One small read for each machine and timeout, in a directory. A launch that renews the secret beside a silent machine first watches it for 8 s.

**Found later.** [A live run kept its secret](a-secret-that-was-once-read.md), and so did one whose file was open for a while between two launches.

**What is left.** On S3 an object has no rights that a bucket's policy could not override, so
`docs/clusters.md` says what the policy must do. Its first version denied only `s3:GetObject`. On Ceph, a reader who was allowed `s3:GetObjectVersion` got round that by asking for the version `null`,
so it now denies every action. That was tried on Ceph, and so were the commands that a reader needs.
