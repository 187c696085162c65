# An MPI job waited for ever for a thread that spun

**How it showed.** Under MPI a thread that spun, for instance inside the library, held the job's allocation to its end. The guarantees admitted it.

**Found by.** Earlier work, which only wrote it down. The audit of e943d4d listed it as a bug.

**Cause.** From outside, spinning looks like working. Over TCP a wrong guess costs a restart with a longer limit. Under MPI it ends the job, so a rank that worked had no limit at all.

**Fix.** All of `HangDetector`'s limits hold under MPI too, 16 times as long: 17 minutes for one round of the loop, and 68 for a build. A round now has
[64 steps at most](a-stimulus-after-a-quiet-time-stopped-the-commits.md). The limits still grow to four times the longest stall that was followed by a commit. The main thread is judged in the same way.

**Test.** `a_rank_that_cannot_be_restarted_is_given_up_too_but_only_after_16_times_as_long`. By hand, with `--timeout 1.5`, a rank that spun in `MPI_Bsend` ended its job after 192 s.

**Cost.** A healthy job ends if one round or its build takes that long. The message then says to give a longer `--timeout`.
