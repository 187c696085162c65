# New stores and machines claimed to be those of the last release

**Found by** an independent test of the upgrade from format 6, before any release had it.

**The fault.** States, edits, lists and heartbeats had changed, but the format, the numerics and the protocol had the last release's numbers. Machines of both releases joined one run, and the old ones failed after a loss. The old release called sound new stores damaged. A third of random Brian scripts had other last bits under the same numerics.

**The cause.** That work was written while format 6 still counted as unreleased.

**The fix.** The format is 7, the numerics 10 and the protocol 5. Stores that the release of format 6 has written are among the old stores of the tests.
One comparison, `numerics < NUMERICS_VERSION`, had meant "8 or earlier". Raising the version would have changed its meaning in silence, so it now names what it asks: `saves_ranges`.

**The cost.** An unfinished run of numerics 9 goes on only as a fork.

**The tests.** `old_stores.rs`.
