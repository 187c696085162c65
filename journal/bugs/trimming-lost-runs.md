# `--overwrite` trimmed runs that could not be brought back

**How it showed.** A run that needed two machines was overwritten three times, and `restore` then refused it for lack of memory. A run with a live edit of its learning
was not computed alike, and so was lost for good. A launch that was paused while it trimmed deleted the parts of a run that had been restored meanwhile.
After a `restore` that was killed, `status` called the run whole.

**Found by.** An independent search of the operator's tools.

**Cause.** All but the latest two retired runs lost their spikes and states, on the bet that they could be computed again. That bet fails on a smaller machine, after any fix of
the numerics, and with any bug of a replay. `restore` also relied on the parts that it still found, though those were already condemned.

**Fix.** Nothing is trimmed, and no collection deletes the parts of a run that was. For such a run `restore` writes every window anew under new names. The run log's earlier records tell
whether it was trimmed, so that holds after a killed restore too. If it cannot be computed but has all its parts, as in a mirror that deletes nothing, it is restored as it is.
A machine that is too small names the memory that it takes.

**Test.** `retiring::a_retired_run_keeps_all_of_its_files_however_many_follow`, and `trimmed.rs` on a store that the earlier release has trimmed. The campaign's `restore` trims as that release did.

**Cost.** Retired runs take their full room until `remove --retired`. A restore that is killed writes all windows again.

**Not done.** Making the two estimates of memory agree would have mended one case, and kept the bet.

**Found later.** For a trimmed run whose results were wrong, `restore` only named the release that made it, which fails on some of them too. The message now first gives the run's own command, which makes it anew with right results.
The wrong results themselves are gone for good where that release cannot compute them. The test is `test_a_trimmed_run_with_wrong_results_is_refused_with_the_ways_that_are_left`.
