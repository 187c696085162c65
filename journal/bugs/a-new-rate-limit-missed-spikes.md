# A new rate limit missed spikes of its first window

*Replaced: see [how earlier spikes are judged](../a-new-rate-limit-and-earlier-spikes.md).*

**How it showed.** A launch added a limit, or changed `--window`. A burst in its first window went unnoticed, if it lay in a commit that had begun before that window.

**Found by.** The author of [another fix](the-rate-limit-followed-the-clock.md).

**Cause.** A commit has one count for both sides of the border, so it was left out.

**Fix.** The launch reads the spikes of such a commit from the border on, and counts them.

**Test.** `a_new_limit_counts_just_the_spikes_of_its_first_window` in `crates/cli/tests/processes/rate_limit.rs`.

**Cost.** Each machine of such a launch reads a part of one commit. It stops after 16 million spikes, since opening a store has a time limit, and at a damaged part.

**Tried in vain.** On paper: counting the whole commit, or a share of it. Both would stop sound runs, by where the clock had cut a window.
