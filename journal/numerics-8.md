# Runs of numerics 7 in numerics 8

**Replaced** by [one rule for all old runs](old-runs.md), but for the last paragraph.

**Decision.** Numerics 8 mends bugs, and leaves the bits of all other models. A run of numerics 7 is resumed, forked, replayed, repaired and restored, unless a fix may touch one of its stages or edits.
`crates/engine/src/mended.rs` lists the fixes, and `crates/request/src/numerics.rs` goes through a run's log.

**Why not a plain rise.** That would have made every run read-only, and each trimmed one impossible to restore.

**Why an epoch names its numerics.** The header stays at 7 when this release extends a run. Our first idea was to refuse any later change that a fix touches. But an edit in place cannot be refused for that
without knowing the run, and the run would then be read-only after its next crash. So only the steps through the last window of an epoch without that field are judged.

**Cost.** A launch, a fork or a replay of a run of numerics 7 reads its whole log and checks each of its models. A script of n stages that is run again over such a store does that n times.

**What it cannot see.** Stale synapses after a `reset` onto another neuron model, and a weight that strayed and returned, leave no trace in a model. Computing such a run again ends with an error.

**One definition is kept.** [Finer sums for long lists](bugs/the-quantum-followed-a-whole-list.md) change the last bits of ordinary models, so a run of numerics 7 and its forks go on without them.
