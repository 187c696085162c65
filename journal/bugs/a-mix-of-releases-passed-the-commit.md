# A mix of releases passed the commit unchecked

**How it showed.** By reading: the shares of a machine of the last release do not say which steps they cover, so [the commit's check](a-commit-took-any-output.md) was skipped for any window with one. That release can repeat spikes.

**Found by.** The developer of that check, who had made the exception.

**Cause.** Nothing kept machines of different releases apart. The docs never promised that they work together.

**Fix.** Heartbeats name their protocol. A leader leaves out a machine with another, and says so. A machine ends with an error under a living leader with another. The exception is gone.

**Test.** `a_share_of_an_earlier_release_can_be_read_but_not_committed`. The two messages were tried with the released command, which the tests do not have.

**Cost.** A run cannot be upgraded machine by machine. Stop it, and launch it again.
