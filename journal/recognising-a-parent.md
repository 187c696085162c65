# Recognising a fork's parent

**Decision.** A fork knows its parent by a digest of the parent's run header, with the step and the digest of its spikes. So a warm-up may be
moved or computed again, but another one in its place is refused. [Later rules](a-launch-names-its-inputs.md) have changed what `overwrite` and a parent without a time mean.

**The problem.** `--from` was read only when the store was new. Whoever redid a warm-up and ran the trials again got the old trials, with
exit code 0. We had thought of the parent as something that is needed once, and forgot that it decides the spikes as much as the seed does.

**What could identify it.**

- *Its path* is wrong both ways: a warm-up is redone in the same place, and stores are moved.
- *The digest of its spikes* was already recorded, and looked sufficient. But all warm-ups that stay below threshold have the same one.
- *A random id* would refuse a warm-up that was deleted and computed again, although that gives the same state bit for bit.
- *The state itself* is exact, but each machine would read all of it at each launch, and the parent deletes it at its next commit.
- *A digest of its genesis, with the step and the digest of the spikes,* needs only the log. Results are a function of the genesis, so we
  chose this. The model is digested as it is written, because a digest of its meaning would change with our own code. A warm-up that is
  redone with a mere change of spelling is known by [a second digest](bugs/a-respelt-model-counted-as-another.md), which may so change.

**A parent that has changed since.** A queue launches the same command again, and by then the warm-up may have been extended as a control,
or deleted to save space. Neither makes the fork wrong, so it resumes, with a warning. But a warm-up that was deleted and redone for longer
also passes through the fork's state, and its author wants new trials. The two differ in where the parent was heading when it committed that
step, so the fork records that too.

**What is left.** A store from before this change has only the step and the spikes' digest to go by. And a warm-up that is lengthened by
extending it gets the warning, not a refusal: nothing tells it from a control. Sweeps and stages say which time they mean, and [are refused](bugs/another-runs-results.md).

**Tests:** `crates/cli/tests/processes/parents.rs`.
