//! The weights and the spikes that a script has given its run after the last step.
//!
//! They belong to that run, so any launch that takes it further makes them a change of the model. Only a script's own
//! launches do not, since it gives the run all its inputs anew.

use std::ops::Range;

use ranvier_model::{RunInputs, Step};
use ranvier_store::{LogSummary, Store};

use crate::Error;
use crate::experiment::stored_model;

/// Those of any `steps`, in order. Where the run has gone on without them, they have been taken back.
pub async fn last_inputs_within(
    store: &Store,
    log: &LogSummary,
    steps: Range<Step>,
) -> Result<Vec<(Step, RunInputs)>, Error> {
    let mut found = Vec::new();
    for end in store.ends_with_inputs(log.run()).await? {
        if !steps.contains(&end) || end > log.committed() {
            continue;
        }
        let inputs = store.last_inputs(log.run(), end).await?;
        if !inputs.is_empty() && (end == log.committed() || went_on_with(store, log, end, &inputs).await?) {
            found.push((end, inputs));
        }
    }
    Ok(found)
}

async fn went_on_with(store: &Store, log: &LogSummary, end: Step, inputs: &RunInputs) -> Result<bool, Error> {
    let change = store.change_in_force(log, end + 1).await?;
    let model = stored_model(log.header(), change.as_ref())?;
    Ok(change.is_some_and(|it| it.step == end)
        && model.clone().with_inputs(inputs).differences(&model).is_empty())
}
