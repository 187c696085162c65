//! The variables, weights, spikes and changes of the model that a script has given its run after the last step.
//!
//! They belong to that run, so any launch that takes it further makes them a change of the model. Only a script's own
//! launches do not, since it gives the run all its inputs anew. A launch that names another model than the store's own
//! takes all but the script's model.

use std::ops::Range;

use ranvier_model::{RunInputs, Step};
use ranvier_store::{LastInputs, LogSummary, Store};

use crate::Error;
use crate::experiment::stored_model;

/// Those of any `steps`, in order. Where the run has gone on without them, they have been taken back.
pub async fn last_inputs_within(
    store: &Store,
    log: &LogSummary,
    steps: Range<Step>,
) -> Result<Vec<(Step, LastInputs)>, Error> {
    let mut found = Vec::new();
    // A run without steps has had one end at most, and reading is much cheaper than listing.
    let ends = if log.committed() == 0 { [0].into() } else { store.ends_with_inputs(log.run()).await? };
    for end in ends {
        if !steps.contains(&end) || end > log.committed() {
            continue;
        }
        let mut last = store.all_last_inputs(log, end).await?;
        if end < log.committed() && !last.is_empty() {
            last = gone_on_with(store, log, end, last).await?;
        }
        if !last.is_empty() {
            found.push((end, last));
        }
    }
    Ok(found)
}

/// As much of the `last` inputs at an `end` as the run has gone on with.
async fn gone_on_with(
    store: &Store,
    log: &LogSummary,
    end: Step,
    last: LastInputs,
) -> Result<LastInputs, Error> {
    let Some(change) = store.change_in_force(log, end + 1).await?.filter(|it| it.step == end) else {
        return Ok(LastInputs::default());
    };
    let model = stored_model(log.header(), Some(&change))?;
    let has_inputs = model.clone().with_inputs(&last.inputs).differences(&model).is_empty();
    let has_model = change.last_model == last.model_digest();
    Ok(LastInputs {
        inputs: if has_inputs { last.inputs } else { RunInputs::default() },
        model: last.model.filter(|_| has_model),
    })
}
