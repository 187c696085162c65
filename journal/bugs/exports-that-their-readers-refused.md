# Neo and libsonata refused some exports

**How it showed.** Neo refused the whole NWB file of a run with a rate. libsonata could not read 200 s of a signal in bins of 0.4 ms.

**Found by.** An independent search of what Ranvier assumes of other programs, at dba2d284.

**Cause.** Neo takes only the factors from pico to giga, and percent had 0.01. A variable in pA·ms failed alike. libsonata counts frames by adding up their steps, and found one too many.

**Fix.** Such series keep their own unit, with the factor 1. Where that sum falls short of the end, it is written as the end.

**What else we considered.** An end that is half a bin early would cost a frame in readers that divide and truncate.

**Test.** `test_neo_reads_an_export_whatever_its_units` and `test_libsonata_counts_the_frames_of_a_long_signal`.

**Cost.** None that we expect.
