# A saved state's doubles are narrowed

**Decision.** In each block of 256 doubles, the upper halves are saved as their distance from the least, in as few bits as that takes. No bit is lost. It is done to a section's whole body, so it knows nothing of columns.

**The problem.** The last save is a fifth of the learning target, and nothing is computed beside it. [The store is bound by its machines' network](lock-step.md), so only fewer bytes help.

| option | saves | why not, or why |
|---|---|---|
| an entropy code for the top two bytes | 17 to 19%, on paper | It would take the one encoding thread about 0.4 s a GB more |
| the difference from the initial weight | a few bits more, in a short run only | Every reader would have to draw the synapses |
| **upper halves, packed by the `bitpacking` crate** | 13% of lognormal weights, and 22% of ones that began equal, after 2 s | At most half is saved, which keeps a reader's memory bounded |

**The first version cost time on a local disk.** On 32 quiet cores, 2.6 GB took 1.63 to 1.77 s to commit, against 1.49 to 1.88 without narrowing (two networks, three runs each; the medians were 1.70 and 1.59).
The encoding thread had become the limit. Two fifths of its time went on fresh pages for its output, and a third on a loop without AVX2. So a piece's sections now share a buffer from the pool, and the loop is compiled for each instruction set.
On a quiet disk that version [costs 2 to 6% of a save](measurements/three-versions.md). On sixteen Ceph servers the target's 50 GB took 35 and 45 s, with no run without narrowing beside them.

**What failed.** A reader's limit counted stored bytes, so a machine with little memory exceeded it with equal weights. It now reads half as much at a time.
