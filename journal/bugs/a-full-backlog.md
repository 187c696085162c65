# Idle connections got a building machine evicted

**How it showed.** A stranger made 4,097 connections to the port of a rank that was building. Its machine was then left out, since "links to it broke".

**Found by.** The audit of e943d4d.

**Cause.** A rank accepts nothing while it builds or waits for its epoch. With its backlog full, the kernel dropped the calls and probes of its peers, as if the host were gone.

**Fix.** A thread of the listener wakes at each new connection, and hangs up on the oldest while more than half of the backlog is taken. A peer on which it hangs up takes that for a sign of
life, and calls again. Accepting and closing all callers would be simpler, but peers that are ready early would then begin each epoch up to half a second late.

**Test.** `strangers_do_not_fill_the_backlog_of_a_rank_that_builds`.

**Cost.** One sleeping thread and three descriptors for each rank. A flood that is faster than one thread can accept still gets through.

**What is left.** That flood, which `tests/known_issues/test_strangers.py` shows. The kernel drops a call to a full backlog before anything can tell a peer from a stranger.

**Tried in vain.** With a bare listener whose backlog was 16, and 40 strangers: `TCP_DEFER_ACCEPT` did not let a peer through, whether the strangers sent a byte or nothing. A TCP signature (`TCP_MD5SIG`) did, since the kernel drops unsigned calls before the backlog.
It was not built into Ranvier. It takes a kernel option and `unsafe` code, a rank listens before its machine has the secret, and probes would need the key too. A filter by address cannot tell a peer from a colleague on the same node.
