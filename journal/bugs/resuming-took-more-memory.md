# A run that fitted in its memory did not fit when it resumed

**How it showed.** A first launch took 600 of its 640 MiB, and the resume over 850.

**Found by.** The audit of e943d4d.

**Cause.** Two batches of four parts were under way. Each part was copied to be sent to a rank, and again when that decoded it. And parts of plastic state were
[far larger than they should be](huge-parts-of-plastic-state.md). The plan counts eight and a half parts, for saving.
With that mended, a machine still took 411 MiB of 330: glibc's allocator kept the freed parts, in a pool for each thread. Nor did the plan count the state that one of several machines
keeps for a rollback.

**Fix.** A batch has two parts, and its large columns go to the ranks beside the message, without a copy, as they do on the way up. So loading stays within what is counted for
saving. The process of a machine gives back every freed block from 128 KiB on, and that of a rank from 1 MiB on. The plan counts the kept state.

**Test.** `a_run_that_fits_in_its_memory_also_resumes_in_it` in `crates/cli/tests/processes/memory.rs`.

**Cost.** A machine fetches two parts at a time in place of four, which may slow a resume from a distant store. That was not measured, nor were the
added page faults. Each of several machines needs up to 5% more memory by the plan. [A part that is too large is read by its sections](a-small-machine-read-large-parts-whole.md).
