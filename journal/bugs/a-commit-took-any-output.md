# A commit took whatever output it was given

**How it showed.** When [spikes were handed over twice](spikes-were-committed-twice.md), nothing refused them. The digests were made from the same output, so `verify` called the store sound.

**Found by.** An independent search of the cluster under faults.

**Cause.** A share named only its window. Since a window can outlast moves and losses, it is a patchwork of many ranks and epochs, and nobody held the patches against each other.

**Fix.** Each piece says which neurons and steps it stands for, and for which steps it has a script's inputs. It also counts its events that lie elsewhere. That is its `Coverage`, which sums up like a digest.
Before a commit, and before a handover that carries output, the leader compares the sum with that of the whole window. If they differ, it says so and all go back to the last commit.
The third refusal without a commit ends the machine with an error. Carried output was checked when it entered the log, so the format stays as it is.

`verify` reports the windows of the last release that have repeats. A commit lists its carried parts first, and no later part may begin within the carried steps. That needs only the log.
A repeat of spikes that were only counted leaves no trace there. Only the digest of a second run shows it.

**Tried in vain.** On paper: lists of rectangles, which grow with the ranks and the losses, in heartbeats that should stay small. And looking for equal rows in `verify`,
which takes the two spikes that a `gamma_source` may fire in a step for a repeat, and misses signals. The repeats are not listed as damage either, since such a run could then be neither copied nor restored.

**Test.** `crates/store/tests/store/coverage.rs` holds the check to a count of cells, for every choice of up to three rectangles. The simulation's `own_bugs.rs` plants the old bug and a gap: both are refused, and the results are right.
Two older planted bugs now also forge their coverage, so that they still reach the auditor. `verify_reports_spikes_that_an_earlier_release_has_committed_twice` reads a store that the last release really spoilt.

**Cost.** One more pass over the spikes and samples on the thread that encodes them, and about 150 bytes for each share in a heartbeat.

**Found later.** A tester of this fix found that a leader refused the right windows of a machine of the last release, whose shares say nothing of what they cover. Such windows now pass unchecked, as they did before.
So the check protects a run only once all its machines are upgraded.
