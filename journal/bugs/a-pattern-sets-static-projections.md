# A pattern set keys of learning in projections that do not learn

**How it showed.** `--set 'projections.*.learning=false'` and `projections.*.params.lambda=0.02` were refused if the model also had static synapses.

**Found by.** The audit of e943d4d.

**Cause.** An override allowed the keys of all synapse models in every projection.

**Fix.** If some of the chosen projections have the key, the others are passed over. If none has it, all get it as before, since a later override may
change their model.

**Test.** `a_pattern_passes_over_the_projections_whose_synapses_lack_the_key` in `crates/model/tests/model/edits.rs`.

**Cost.** None.
