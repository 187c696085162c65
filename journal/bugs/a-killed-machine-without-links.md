# A killed machine without links took the whole timeout

**How it showed.** One machine computed, and another stood by. When the first was killed, the next epoch came after the whole timeout, and not after half of it as promised.

**Found by.** The audit of e943d4d.

**Cause.** The only evidence that a silent process had died was a broken link between ranks. A machine that computes alone has none, and nor has a leader that is a spare or stands by.

**Fix.** After three eighths of the timeout, whoever watches a silent machine connects once to the port of its first rank. Ranks die with their machine, so a refusal counts as a broken link does.

**Test.** `so_is_one_that_has_no_links_because_it_computes_alone_or_only_leads`, which also holds a host that has vanished to the whole timeout.

**Cost.** One connection for each silence. Behind a firewall that rejects such connections, a machine that pauses for half the timeout is given up, and joins again.
