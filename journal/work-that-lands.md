# Making work land

**Decision.** CI has no retries. A test that fails now and then is traced and mended at its cause, and `make repeat` runs new and changed tests of real processes 20 times on a loaded host.

**The problem.** CI had refused three of four submissions, each for one or two tests that mostly passed. The last of those held coupling, passes on a clock and the cores that stay awake.

## The causes

| test | cause | mended by |
|---|---|---|
| the plan of a small list | it [measured the page cache](bugs/tests-of-memory-measured-the-page-cache.md) | counting allocations |
| a spoilt heartbeat | it [failed just when it reached its case](bugs/a-test-of-heartbeats-passed-when-it-tested-nothing.md) | a fix of `remove`, and a proof of the fault |
| measured delays | the kernel dropped packets without a seed | dropping 3 of each 20 |
| an edit of coupled neurons | probably [a saved clock](bugs/a-neuron-without-synapses-saved-a-clock.md) that followed the blocks. That failure was never reproduced | that fix, and costs of blocks that tests draw from a seed |
| synapses on a clock through losses | probably [a move in spite of `--no-replan`](bugs/neurons-moved-in-spite-of-no-replan.md) | that fix. It passed 20 times at a load of 60 to 120 |

None of these was load. A whole run at a load of up to 190 on 32 cores broke no timeout in 1,629 Rust tests, nor in the tests of faults.
So the suites keep their shares of the cores. Weights for nextest, and turns for the quiet suites, were weighed and not built: they would make CI longer, against a cause that did not show.

**A wrong guess.** Twenty repeats of a test by itself looked like enough. But one that had passed them [failed in a whole run](bugs/a-test-depended-on-the-length-of-its-folder.md), where its folder has a longer name. Both are needed.

**Replacements need a second reader.** Of the tests that were replaced or split in this work, such a reader found six weaker than before: stored cases that were no longer replayed, seeds and scripts that had left CI, faults that were not proved, and two limits on memory. No author had noticed.

## The refused work

It was kept whole, as one commit. It had been written as a part of format 6, which was released without it, so [the format, the numerics and the protocol have risen](bugs/new-stores-claimed-the-old-format.md).
Three independent searches went through it first. 320 of 320 random models had the digests of the last release, and 27 clusters went through 981 faults with no wrong spike. They found 18 bugs, three of them silent wrong answers in `ranvier.nest`.
It had also turned two open bugs into limits of the guarantees, and deleted their expected failures. Those are back.

One regression stays. Readers give each thread up to eight times as many spikes at once, so `statistics` of 400 million spikes takes 482 MiB on 32 cores with one pool of the allocator, where a like run took 139.
