# `statistics` took memory for each window

**How it showed.** The same spikes took 7 MiB from one window, and 50 MiB from 3,000.

**Found by.** The audit of e943d4d.

**Cause.** The command made a `Selection` to find its span and its populations, and that read and kept the commit of every window.

**Fix.** It makes one without commits. The reader fetches those a few at a time, as it did already.

**Test.** `the_memory_of_statistics_does_not_grow_with_the_windows` in `crates/cli/tests/processes/memory.rs`.

**Cost.** None.
