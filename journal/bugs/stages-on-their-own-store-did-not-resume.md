# Stages that took their model from their own store could not be given again

**How it showed.** A script gave `run B --out B --change-at 100 --set …`, and then another such command at 200 ms. When it was run again, the first was refused as a different run.

**Found by.** A tester of the operator's tools.

**Cause.** It took the store's latest model, which had the second stage's change.

**Fix.** A launch that resumes the store which it names as its model takes the model that holds at its own end.

**Test.** `stages_that_take_their_model_from_their_store_can_be_given_again` in `requeueing.rs`.

**Cost.** A few more reads for a stage that is done already.

**Tried in vain.** Nothing.

**Since then** those guesses and their tests have given way to [a rule](../a-launch-names-its-inputs.md).
