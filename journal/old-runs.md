# Read every release, and extend only your own

**Decision.** Only a run of this release's numerics is extended. A finished run of any earlier release is returned with a warning. From numerics 7 on it can be forked, and it can be computed again
if the log's digests confirm every spike and sample. [The manual](../docs/store-format.md#runs-of-earlier-releases) has the whole rule, and `crates/request/src/numerics.rs` holds it.

**The problem.** [Numerics 8](numerics-8.md) let a run of numerics 7 go on unless a fix might touch it. That took a list of all fixes in the engine, marks in the compiler, and a second translation in each front
that imitated the old one down to NumPy's last bits. Nine entries of the known issues were edges of that scheme. The list refused sound runs, missed a fork whose parent had been made again with other spikes,
and could not see what a front had drawn. Each further numerics version would have needed one more list, for each earlier version.

| option | for | against |
|---|---|---|
| Extend the list to numerics 9 | Most old runs resume in place | It is a guess about which models a bug touches, and a wrong one mixes two arithmetics in one run |
| Only read old runs | The least code | A trimmed run could never be restored, and a long warm-up never be used |
| Fork, and let the digests judge | No guess: the log says whether this release computes the same | An unfinished run ends up in two stores, and scripts for NEST and PyNN cannot fork |

We took the third. It deleted about 900 lines of the product.

**Weights have no digest.** A run can have the same spikes under two numerics and other weights, as when a weight was clipped that no later spike used. So:

- A repair leaves an old run's states alone, and a damaged one stays damaged. The release that made the run can compute the true one, and a replaced state would hide that it has to.
- A trimmed run has no stored state, so `restore` writes this release's, and the record of the repair says so. Any state that a mirror still has is copied and not computed.
- `restore` first computes a trimmed run without writing. That doubles its time. With one pass, a run that parts from its log half way would keep some states of this release, which its own release would then take for its own.

**A replay of a few neurons confirms too little.** It compares only their recorded spikes. A wrong weight can leave those alone for a long time, and still change each voltage. So for an old run the whole
network is computed first, through the windows in question. For the same reason a state of an old run is never computed in lots, which confirm no samples. A network that is too large for one machine needs its own release.

**A fork records its parent's numerics.** A parent is recognised by a digest of its models, in which numerics 8 had passed for 7. Stores hold that digest, so it stays. The versions are now compared by themselves.
An old fork does not have the field, but its parent's version was no later than its own.

**The fronts of numerics 7 did not note what their scripts drew.** The model of such a store is known by its name, "NEST" or "PyNN", and is given `drawn_with_seed` when a new run takes it.
That also refuses a script that drew nothing, and the refusal says how to lift it.

**What stays of numerics 7.** `has_coarse_sums`, without which its sound runs with long lists would not restore, and the reading of its stored edits.

**What stays of numerics 8.** `has_old_lists`, for the same reason. The independent test below explains it.

**What cannot be mended.** A trimmed run with wrong results has only digests of those. Only the old engine computes them. It is [a stated limit](../docs/guarantees.md#what-cannot-be-promised).

## An independent test

Someone who wrote none of this made stores with 3e61681d, and compared today's readers, forks, replays and repairs with that release's own. There were about 60 random scripts, 7 kinds of model through the command,
8 scripts with trials, sweeps, runaways, NEST and PyNN, killed and live runs, a stand-in for S3, and 44 stored fixtures of the formats 1 to 5. Every stored result read the same. It found six faults, most of them where this rule meets
[the weights of lists](weights-of-lists-are-state.md).

| fault | cause | fix |
|---|---|---|
| A script that set a list and then read failed on its old store: 4 of the first 6 random scripts | The migrated weights were used and not saved, so the script's network found no column | They become the saved ones as they are loaded |
| No old run with a set list of ordinary weights could be repaired, replayed or read at an earlier time, if it had samples | A set list now gets finer sums, which changed a voltage by 10⁻¹⁴ mV. The fixture's weights were whole numbers, which no scale rounds | An old run is computed again with the rough scale |
| A run that had lost a list's assignment was computed again with it. Its spikes and samples agreed, but other neurons were 1.7 mV off, and a fork got weights that the run never had | The engine kept the weights as state, and the old one had taken them from each model | An old run's stored model decides its lists' weights |
| A script that ended by setting weights wrote them into its old store again, with keys that its release does not have | Only variables were held back | Nothing is written, and a script that gives others is warned |
| For a store that is a whole bucket, the printed fork went to another bucket | `-continued` was appended to its name | It goes into the bucket |
| A warning said that the spikes were confirmed, and a refusal followed | It is printed before the work | It no longer says so |

The old bound on a list's weights was not imitated at first, so the digests refused a run after many normalisations. [It now is](bugs/an-old-loop-missed-its-stored-readings.md).
