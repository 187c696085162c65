# A plastic row is updated once, when its source fires, and saved by target

**Decision.** STDP is lazy, as in NEST: a weight changes only when its source fires, and then catches up with the target's spikes. A block takes a spike
through the whole row in the step in which the projection's shortest delay could deliver it. What slower synapses pass on waits in buckets that are part of
the state. Weights are saved as a list for each target, and the last spike of each source once for each piece of state (4c0b030).

The layout in memory, and where the traces of sources are kept, [have changed since](the-plastic-path.md).

## The problem

Static input is prepared by any thread in any order, and delivered again after a restart. A plastic update must happen once. It also needs two things
that belong to no single target: the source's trace, and a rule for when a target may forget a spike. And all of it has to move with any range of neurons.

## The cut at a window's end

| option | why not, or why |
|---|---|
| Update each synapse in the step in which its spike arrives | Nothing would be in flight. But a row is then visited once for each of its delays, and a saved source trace would have to be wound back past the spikes that are half delivered |
| Update the row at once, and keep the sums of the coming steps in a ring | The ring grows with the longest delay, 65,000 steps at worst, and its counts mean nothing once a later run has another quantum |
| **Update the row at once, and keep the events, as target and weight** | Chosen. The cut is one sentence: the weights have seen the spikes through the step less the lookahead. The spikes that a restart brings again are all later, so nothing has to be marked as done |

These were weighed on paper, and only the last was built. A test resumes after every single one of 600 steps.

## Where the source's trace is saved

| option | why not, or why |
|---|---|
| With each synapse | 28 bytes a synapse instead of 8 |
| With the source, whose owner sends it with each spike | Small, but a target then cannot know how long a silent source has been silent, and so can never forget a spike |
| With the source, and sent to all listeners when an epoch begins | A new kind of message in every path that loads state |
| **In a column that all neurons of a piece share** | Chosen. `split` repeats that column in each piece if it adds at most 3%, and else [saves it apart](bugs/huge-parts-of-plastic-state.md) |

`hpc-benchmark.toml` has 648 MB of weights, and its state takes 695 MB on the disk after a second, with the archived spikes of a network that had run away.
Where rows have one synapse the shared column is as bad as the first option, and no worse.

## Forgetting

The research note proposed sweeps that apply the pending potentiation, after which old spikes can go. Then the weight that is read is no longer NEST's,
which lacks what is pending, and a comparison to 10⁻⁹ would need a second weight. Instead a trace is exactly 0 after 40 time constants. A silent source then
holds back only the spikes within that time of its last one, and the rest can be dropped whenever it is convenient without changing a bit.
That is much if sources fall silent one after the other. So a target [keeps only what its own synapses await](bugs/stdp-grew-with-the-duration.md), and the plan counts that.

## Speed

Processor time for each plastic event of `hpc-benchmark.toml` over 400 ms, from `perf record` on a machine whose cores were all shared with other work:

| | finding spikes and adding | the rule's formulas |
|---|--:|--:|
| 4c0b030, over 300 ms: counting a target's newer spikes with `iter().sum()`, which was not inlined into the kernel | 34 ns | 10 ns |
| 046fbb1: one vector comparison for that, and `exp` and `log` without calls in them | 15 ns | 4.4 ns |
| a busy step looks at each target once, not once for each event | 11 ns | 4.4 ns |

A loop over each synapse's pending spikes would be mispredicted and scalar, so a row goes in rounds, each of which is one call of the rule for all synapses
that still have a spike to see. Decay comes from two small tables. `pow` is our own `exp` of `log`, so that the bits are the same on every CPU.

**A billion synapses** (f7def5a, `--scale 8 --duration 5000`, 32 quiet cores of an AMD EPYC, three runs with one digest): 14.2 to 14.8 s a biological second with
all commits, against 88 s for NEST, so 6 times as fast where the aim was 4. A plastic synapse takes 10.6 bytes by `plan`, all else included, and 8 more in the copy that a rank saves from if it has the room.

**Commits missed their aim of 10%.** They took 15 to 17 s of 71 to 74. Each of the three stood still for about 5 s to copy 5.2 GB, and a run this short has a first
window that is cut before anything is known of that cost. Later windows grow to 25 times the stall. On the busy machine the copy is page faults for fresh memory, and then the
turning of rows into lists, whose writes go to as many pages as a block has targets. We tried going through 256 targets at a time, to keep those pages few. It was slower,
14,200 samples against 10,600, since the rows are then read in short pieces, and was not kept. The next section has the second attempt.

Where the estimate of a rank's state falls short, the rank waits until the store has taken half of it. The estimate now assumes small blocks, each with its own source traces.

## What commits cost, traced

The aim is **still missed**: commits take 12 to 14% of a run of 5 s, down from 15 to 20%. The rank stands still for 3.4 to 3.8%. The rest is the
wait for the last commit, which a longer run pays only once.

A profile of 86a9428 (`--scale 8 --duration 3000`, the first run on a fresh machine) showed four things.

| what | measured | remedy |
|---|---|---|
| Fresh memory for the copy | A copy stood still for 1.5 s, of which turning rows into lists was 0.16 s. Most of the rest was the kernel clearing pages | A table keeps the memory of its last copy, and fills it again once nobody reads it (c1cf2ac). Only if the rank has once asked for all its state in one call, which shows that it has the room |
| Copies on the way | Writing 5.2 GB took 6.5 to 13 s, on a disk that took 1.9 GB/s from `dd`. The state was copied into a section, into a frame, and out of that again, each time into fresh memory | A section's body is a list of chunks that share the engine's memory. Large chunks follow their message on the socket, and the machine takes slices of the frame (d90c087). The bytes on the disk are the same |
| A window that ended before the last was written | The third copy stood still for 5.9 s | None of its own. It did not recur |
| Not commits at all: the example's histogram | One thread read all synapses of its block to count those of 100 targets, while 31 waited: 4.3 s of 49 | It reads only the part of each row between the first and the last chosen target (40ef413) |

Checksums were a wrong guess: in a profile of nothing but commits they took 0.4 s for each copy, on a thread of their own.

The first remedy needs the second. An encoder that copies runs ahead of the store, and would hold a second whole copy beside the one that is kept. We thought of holding the
encoder back instead, but spikes would then wait behind the state unencoded, at several times their size, and stall static runs on a slow store.

`ranvier run examples/hpc-benchmark.toml --scale 8 --duration 5000`, in turns on 32 quiet cores of an AMD EPYC, all with one digest. The later commit also has unrelated changes to the engine.

| | 86a9428 | 593e5e7 |
|---|--:|--:|
| the run, s | 77.8, 75.2, 71.4 | 65.4, 62.1, 58.6 |
| commits | 3, 6, 6 | 7, 8, 8 |
| standing still for them (`commit` in the summary), s | 3.7, 2.6, 2.5 | 2.2, 2.3, 2.2 |
| the run less all phases, which is the wait for the last commit, s | 11.8, 10.0, 8.6 | 5.9, 5.7, 6.0 |
| both, as a share of the run | 20, 17, 15% | 12, 13, 14% |
| the largest process, GiB | 12.7, 12.9, 12.9 | 12.4, 12.4, 12.4 |

The 21% above was the standing still alone, and did not come back even with the old code: fresh pages were only dear, at 1.5 s a copy against 0.4 s, in the first run on a
virtual machine. So keeping the memory gains little once a machine is warm. What is left is the last write, at 0.9 GB/s. Into memory it went at over 2 GB/s, so we suspect the disk
and its syncs, but did not trace that. Neither share counts what the writing takes from the cores that compute.

## On 8 real machines

`examples/hpc-benchmark.toml --scale 8` for 4 s at 192cfac, on one set of machines of 8 cores with Ceph. These are single runs with default options, and all have one digest.

| | from the launch to the last commit | the ranks' time |
|---|--:|--:|
| one machine | 181.6 s | 115 s |
| 8 machines | 61.2 s | 28 s |
| 8, whose leader froze for good just after the first commit | 133.7 s | |

The aim of outliving a loss is met. The aim of 3 times the speed is **missed** by a hair, at 2.97. The store is the cause: it takes 26 s for the 5.4 GB, and the run ends with two such saves in a row.
After the loss all weights are loaded again, and are saved once more a second later. Before [the limit on uploads](limiting-uploads.md), this run did not commit at all on a slower Ceph.

## Static models are no slower

Seeds 8101 to 8105 of `examples/family.py --neurons 200000 --duration 1500`, each run for 1.5 s with default options on the same 32 cores, in turns. The digests are equal.

| | the five runs, s | processor time, s |
|---|--:|--:|
| f742a5c, just before STDP | 8.35, 8.22, 8.08 | 191, 198, 197 |
| 4c0b030, with it | 8.06, 8.05, 7.79 | 195, 201, 196 |

## Reading a live run

Each commit deletes the state before it, and making the wiring again and printing it takes many commits' time. So a reader first copies the weights that it wants to a temporary
file, and begins again from the next commit if it is overtaken (253ccf8). Two other ways were not built. Holding the files open does nothing on S3 or NFS. A lease that keeps
a state from being collected would make readers writers, and a dead reader would fill the store.

## An independent check

Forty random models with extreme values were run beside NEST: rates of 0 and 5, time constants from 0.05 ms to 5 s, weights at both bounds, delays of one step, and several spikes of a source in
one step. All weights of all four rules agreed to 10⁻⁹. Odd inputs found four silent errors, which are now refused or computed properly:

- Weights that begin at 0 skipped the check of the sums' precision, so under a `Wmax` of 10¹⁵ what they learnt was rounded away when it was passed on.
- In Python, `learning="no"` and `allow_autapses="false"` counted as true.
- A `tau_psc` so small that its inverse overflows made the factors NaN, and the voltages wrong.
- A histogram from −10³⁰⁸ to 10³⁰⁸ had edges of NaN.

## What went wrong

- The first comparison with NEST failed by 10⁻⁶. The listed initial weights had been rounded to the quantum of the sums, which a teacher's weight of 10⁷ had made
  coarse. A listed plastic weight is now rounded only when it is passed on.
- Clipping at 0 with "keep it if it is above 0" turned the NaN of a weight that had overflowed into 0, which hid the runaway that should have been reported.
- At the size of the example file, where each neuron has as many inputs as there are neurons, the benchmark network leaves its 14 Hz after about half a second and
  fires at over 100 Hz. We suspected our own wiring or drive, since all three of our seeds had done so by 700 ms and NEST's one run had not by 600.
  Run further, NEST did the same, at 650 and 800 ms. At three times the size it stayed at 7.9 Hz for the second that we ran.

## What the plan counts

A target keeps its spikes within 40 `tau_plus` after the last spike of any of its sources, at 24 bytes each, and 20 in a commit. `plan` counts them from the rates of Poisson, gamma and spike sources, also through parrots,
up to its `--duration`. For sources that are other neurons it allows each target 64 spikes, and one more for every 64 synapses.

Very sparse projections take more for each synapse, since each source is listed again for every few thousand targets, and each rank keeps its trace.
