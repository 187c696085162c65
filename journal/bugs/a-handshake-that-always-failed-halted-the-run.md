# A handshake that always failed halted the run

**How it showed.** Once a third machine had joined, nothing more was committed, and no epoch began: behind a firewall that reset each call at its first data, and on S3 after the secret was deleted, or a bit of it had flipped on its way to one machine.

**Found by.** A tester of the core.

**Cause.** A caller took any hang-up after the challenge for a peer in another epoch, and called again for ever. And only a directory's secret was watched.

**Fix.** A rank hangs up on a wrong hello after it has read it, which is no reset. So more than 16 resets in a row, over more than a timeout, lose the link. On S3 each machine reads the secret every 16 s, and joins again if two answers differ from its own.

**Test.** `a_peer_is_lost_if_something_resets_every_handshake_with_it` in `crates/exchange/tests/tcp/strangers.rs`, and `a_machine_that_has_another_secret_than_a_store_on_s3_joins_again` in the simulation.

**Cost.** One more request to S3 for each machine every 16 s. A flood that resets all handshakes of a link for 6 s now costs an epoch, where the run waited.

**What was left.** [A proxy that closes each call in good order](a-proxy-that-closed-every-handshake.md).
