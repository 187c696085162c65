# A proxy that closed every handshake halted the run

**How it showed.** Something between two machines took each call and closed it in good order. The run waited for ever, and nobody was left out.

**Found by.** The author of [the fix for resets](a-handshake-that-always-failed-halted-the-run.md).

**Cause.** A rank that was in another epoch, or took no call, said so only by hanging up. So a caller had to excuse every hang-up.

**Fix.** A challenge begins with a mark of its epoch, and a rank that takes no call sends a mark that no epoch has. Only those are excused. Any other hang-up counts, before or after the challenge, as resets did already.
That also finds two ranks of one epoch whose keys differ.

**Rejected.** A word of refusal after a wrong proof: strangers would get more than the challenge. And having the leader judge links that stay down, which takes a new report from each rank.

**Test.** `so_is_one_behind_a_proxy_that_closes_every_handshake_in_good_order`, with three kinds of proxy.

**Cost.** A challenge has 96 random bits in place of 128.
