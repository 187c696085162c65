//! Which runs of earlier numerics versions this release can compute.
//!
//! Numerics 8 differs from 7 only where that had bugs. So a run of numerics 7 goes on as if it were ours, unless it has
//! computed a step with something that has been mended. Earlier versions drew other numbers throughout.

use ranvier_engine::{KNOWN_WIRINGS, NUMERICS_VERSION, mended};
use ranvier_model::{Edit, Editor, Model, Step};
use ranvier_store::{History, LogSummary, RunHeader, Store, StoreError};

/// Whether a seed gives the same network and the same noise under these `numerics` as under `ours`.
pub(crate) fn draws_alike(numerics: u32, ours: u32) -> bool {
    numerics == ours || (numerics, ours) == (mended::NUMERICS, NUMERICS_VERSION)
}

/// A message for the user if this release may give other results for the model and the seed of a run.
pub async fn other_numerics(store: &Store, log: &LogSummary) -> Result<Option<String>, StoreError> {
    let fix = fix_that_touches(store, log).await?;
    Ok(other_draws(log.header()).or(fix.map(|fix| sentence(log.header(), &format!("has mended {fix}")))))
}

/// The same, but only if this release cannot tell which synapses the run had.
pub fn other_wiring(header: &RunHeader) -> Option<String> {
    other_draws(header).filter(|_| !KNOWN_WIRINGS.contains(&header.numerics))
}

/// The same, as far as the header tells.
pub(crate) fn other_draws(header: &RunHeader) -> Option<String> {
    let differs = !draws_alike(header.numerics, NUMERICS_VERSION);
    differs.then(|| sentence(header, "draws another network from the same seed"))
}

fn sentence(RunHeader { numerics, version, .. }: &RunHeader, difference: &str) -> String {
    format!(
        "the run was made by Ranvier {version} with numerics version {numerics}, and this release, with version \
         {NUMERICS_VERSION}, {difference}"
    )
}

/// What has been mended that may have decided the results of a run of numerics 7. It reads the whole log of such a run.
pub(crate) async fn fix_that_touches(
    store: &Store,
    log: &LogSummary,
) -> Result<Option<&'static str>, StoreError> {
    if log.header().numerics != mended::NUMERICS {
        return Ok(None);
    }
    let store = store.of_run(log.run());
    let history = store.existing_history().await?;
    fix_before(&store, &history, last_old_step(&history)).await
}

/// What has been mended that would have decided the steps through `end`, if numerics 7 had computed them.
pub(crate) async fn fix_before(
    store: &Store,
    history: &History,
    mut end: Step,
) -> Result<Option<&'static str>, StoreError> {
    let header = history.header();
    for change in history.changes().iter().rev().map(Some).chain([None]) {
        let since = change.map_or(header.start(), |change| change.step);
        if since >= end {
            continue;
        }
        let tree = change.map_or(&header.model, |change| &change.model).clone();
        let checked = Model::from_tree(tree).and_then(|model| Ok((model.check_for_reading()?, model)));
        let Ok((network, model)) = checked else { return Ok(Some("the check that its model passed")) };
        if let Some(fix) = mended::in_network(&network) {
            return Ok(Some(fix));
        }
        let mut editor = Editor::new(model, network);
        for input in store.edits(history, since..end).await? {
            input.apply_to(&mut editor)?;
            let mut edits = input.edits.iter().filter_map(|edit| Edit::from_bytes(edit));
            if let Some(fix) = edits.find_map(|edit| mended::in_edit(editor.network(), &edit)) {
                return Ok(Some(fix));
            }
        }
        if let Some(fix) = mended::in_network(editor.network()) {
            return Ok(Some(fix));
        }
        end = since;
    }
    Ok(None)
}

/// The end of the last window whose epoch does not name its numerics.
fn last_old_step(history: &History) -> Step {
    let is_old = |epoch: u64| history.epochs()[epoch as usize - 1].numerics.is_none();
    let last = history.commits().iter().rfind(|commit| is_old(commit.computing_epoch()));
    last.map_or(history.header().start(), |commit| commit.end())
}
