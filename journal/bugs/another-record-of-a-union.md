# A run resumed with another record of a union

**How it showed.** A projection onto two populations recorded the weights onto the first. It resumed with a record of all, and the store held samples
of other synapses than its readers took them for.

**Found by.** The audit of e943d4d.

**Cause.** Two models were compared by the records of the first pair of populations only.

**Fix.** The records of all pairs are compared.

**Test.** `a_run_does_not_resume_with_another_record_of_a_union` in `changes.rs`.

**Cost.** None.
