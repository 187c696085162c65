# Whether the rate limit ended a run depended on pauses and on the machine's speed

**How it showed.** A stimulus of 400 ms in each second gave 39 Hz in every window of 500 ms, under a limit of 50 Hz. The run finished on a quick machine. Paused now and then, it ended with
`E fired at 50.4 Hz over the 773.3 ms ending at 22773.3 ms`.

**Found by.** A tester of the core.

**Cause.** Every commit was judged, back to the start of some earlier commit. The clock, a stop or a handover could decide both ends of that time.

**Fix.** Rates are taken between multiples of the windows' fixed length, where a commit always ends, and from such a multiple to the end of the run. Any other commit stops the run only if its
interval has by then more spikes than the whole of it may have. Counts only grow, so that is the verdict which would come anyway. At ten times the limit it comes after 50 ms.

**Test.** `crates/epoch/tests/simulation/rate_limit.rs` finds the limit at which the verdict turns, and then lets the clock cut windows in five ways.

**Cost.** A burst at the start of a run, or across two intervals, is now averaged over 500 ms, as it always was on a quick machine. The time and the rate in the message still depend on which commit showed it.
`--window` and `--duration` are the user's choice, and do count.

**Tried in vain.** On paper: judging only at the multiples, which lets a large network that has run away crawl through up to 500 ms. And intervals of 500 ms whatever `--window` says, for which every rank
would have to split its counts within a window.

**Found later.** A tester of that fix found that a run which had been stopped within an interval failed again, and for good, after a change of its model: the old model's spikes alone were too many.
If the run would have failed with its end at the latest change, the count now begins there (`the_spikes_that_stopped_a_run_do_not_count_against_its_changed_model`). That costs a launch a few reads after a change.
Beginning at every change was rejected on paper, since each short stage of a script would then be judged alone, and fail for a burst.

Two gaps were left, at [further changes](the-rate-limit-began-anew-at-each-change.md) and in [the first window of a new limit](a-new-rate-limit-missed-spikes.md).
