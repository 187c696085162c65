# Checking the upgrade to format 4 and numerics 7

**Before a release, run the last release's own tests on the new build, and read random stores of the old builds with both.** The stores in `crates/cli/tests/old_stores` show only what
somebody thought of putting into them. They had passed all along, while [one kind of old synapse was listed wrongly](bugs/an-old-run-listed-other-draws-of-a-formula.md).

## Stores

Each store was made by a build of the old commit, and then read by that build and by today's. The random models had one projection each, with any rule, distribution, mask or formula,
and half of them learnt.

| made by | what was compared | result |
|---|---|---|
| 7a0b10e0, format 3 | nine runs, with a change, a fork and all four STDP rules: spikes, samples, weights, traces, histograms, synapses, positions and statistics | found that bug, and all else was equal |
| 7a0b10e0 | 819 random models: synapses, learnt weights, their traces, and positions | equal after the fix |
| e943d4d, format 2 | 330 random models, likewise | equal. In 15 with a union as the source, the traces come in the order that 7a0b10e0 brought in |
| e943d4d, and 3914ed5 with format 1 | the spikes and voltages of three examples | equal |

## Programs

The tests of the package and of PyNN from 7a0b10e0 ran on today's build, without those of S3, imports and requeueing. One file, that of parents, no longer loads. Of the rest 634 passed,
among them the code of all its pages, and 83 failed. Judging by their messages, each of those uses a private name, expects a refusal where there is now an answer, or meets a change
that the changelog lists. The changelog had not said that `--overwrite` now retires a live run too.

No option of the command and no field of its JSON is gone, except as the changelog says. The schema no longer lists the names of a projection's `params`.
Reading the difference between the two manuals found the other omission: linear equations are now solved exactly by default.

## Input files

About 280 variants of model files, sweep points and SONATA's tables, as editors and spreadsheets save them, gave no crash and no silent misreading.
SONATA's headers in capitals are refused, as the format demands. An empty delay in a table of edge types is no value, so the default holds, and the manual now says so.

## Long files and duplicates

Five files of over 450 lines had a second job, and were split. `live/controller.rs` is one state machine, and stays whole. Of 24 pairs of places with six like lines, none repeats logic:
they are signatures of a trait and its implementation, lists of fields, and three options whose help differs.
