//! Repairing a store. Results are a function of the run header and the changes, so lost parts can be computed again.

use std::sync::Arc;
use std::{iter, mem};

use ranvier_engine::{BuildError, CpuEngine, Engine, NeuronFault};
use ranvier_model::{Network, Step};
use ranvier_store::{
    LOG_CHECKPOINT_INTERVAL, PartContent, RankOutput, SavedState, StateReader, Store, Verification,
};

use super::source::{ModelSource, other_numerics};
use crate::Error;
use crate::rank::Recorder;
use crate::resources::{LayoutRequest, Resources, part_bytes, piece_bytes};

/// The number of steps between two checks of whether the recorded spikes fill a piece.
const STRIDE: Step = 100;

/// Replaces the damaged windows of `verification`, on all cores of this process, and its damaged connection lists
/// from the files that they came from. The checkpoints of the log are made anew in any case.
///
/// Old states are not kept, so it simulates from the run's start to the last damaged window, and tells
/// `on_window` the end of each on the way. The store accepts a window only if it has the committed digest.
pub async fn repair(
    store: &Store,
    verification: &Verification,
    mut on_window: impl FnMut(Step),
) -> Result<(), Error> {
    let Verification { history, damage, .. } = verification;
    let header = history.header();
    store.replace_log_checkpoints(history).await?;
    let has = |content| damage.iter().any(|damage| damage.content == content);
    if has(PartContent::HeaderCopy) {
        store.repair_headers(header.id).await?;
    }
    let changes = history.changes().iter().map(|change| (change.step, Some(change)));
    let stages: Vec<_> = iter::once((header.start(), None)).chain(changes).collect();
    if has(PartContent::List) {
        for &(_, change) in &stages {
            let (network, _downloads) = ModelSource::of_run(store, header, change)?.network().await?;
            store.repair_lists(header.id, &network).await?;
        }
    }
    let damage: Vec<_> = damage.iter().filter(|damage| damage.content.is_computed()).collect();
    let Some(last_damaged) = damage.iter().map(|damage| damage.end).max() else { return Ok(()) };
    if has(PartContent::FirstState) {
        let fix = "run again into a new store, with --from";
        return Err(Error::Refused(format!("the state that this run was started from is damaged; {fix}")));
    }
    if let Some(difference) = other_numerics(header) {
        return Err(Error::Refused(format!("{difference}; repair it with the release that made it")));
    }

    // Each model takes over the state from the one before it, as it did through the store.
    let (mut latest, mut state) = (history.clone(), SavedState::default());
    let ends = stages.iter().skip(1).map(|&(start, _)| start.min(last_damaged)).chain([last_damaged]);
    for (&(start, change), end) in stages.iter().zip(ends).filter(|((start, _), end)| start < end) {
        let (network, _downloads) = ModelSource::of_run(store, header, change)?.network().await?;
        let network = Arc::new(Network { past: store.source_stages(history, start).await?, ..network });
        let layout = LayoutRequest::default();
        let resources = Resources::new(&network, &layout, Step::MAX, end)?;
        let plan = resources.first_plan(&network, &layout, None);
        resources.check_fit(&network, &plan).map_err(Error::Refused)?;

        let all = plan.owned(&network, 0);
        let config = resources.engine_config(&network, &plan, 0, end - start);
        let mut engine = CpuEngine::build(network.clone(), header.seeds(), &all, &config, start)?;
        let SavedState { states, mut in_flight, .. } = mem::take(&mut state);
        states.into_iter().try_for_each(|states| engine.load(&states)).map_err(BuildError::from)?;
        let mut reader = StateReader::of_start(history, &all).filter(|_| start == header.start());
        while let Some(reader) = reader.as_mut().filter(|reader| !reader.is_finished()) {
            for state in reader.next(store, part_bytes(&resources.machine), &[]).await? {
                state.states.iter().try_for_each(|states| engine.load(states)).map_err(BuildError::from)?;
                in_flight.extend(state.in_flight);
            }
        }
        engine.check_loaded().map_err(BuildError::from)?;

        let piece_bytes = piece_bytes(&resources.machine);
        let mut recorder = Recorder::start(&network, &mut engine, all.clone(), in_flight, piece_bytes);
        for commit in history.commits().iter().filter(|commit| (start..end).contains(&commit.start)) {
            let mut fault = None;
            let outputs = recompute(&mut engine, &mut recorder, commit.end(), piece_bytes);
            let outputs = outputs.map_while(|output| output.map_err(|error| fault = Some(error)).ok());
            let mut repaired = Ok(());
            if damage.iter().any(|damage| damage.end == commit.end()) {
                repaired = store
                    .repair(&mut latest, commit.end(), outputs.map(|output| output.encode(&network)))
                    .await;
            } else {
                outputs.for_each(drop);
            }
            fault.map_or(Ok(()), Err)?;
            repaired?;
            on_window(commit.end());
        }
        if end < last_damaged {
            state = recorder.state_of(&mut engine, &all);
        }
    }
    if latest.records() >= LOG_CHECKPOINT_INTERVAL {
        store.checkpoint_log(&latest).await?;
    }
    Ok(())
}

/// The output of the window that ends at `end`, computed as it is asked for.
fn recompute(
    engine: &mut CpuEngine,
    recorder: &mut Recorder,
    end: Step,
    piece_bytes: usize,
) -> impl Iterator<Item = Result<RankOutput, NeuronFault>> {
    let mut is_whole = false;
    iter::from_fn(move || {
        while engine.step() < end {
            let until = end.min(engine.step() + STRIDE);
            if let Err(fault) = recorder.advance(engine, until) {
                return Some(Err(fault));
            }
            if let Some(output) = recorder.take_if_full(engine) {
                return Some(Ok(output));
            }
        }
        (!is_whole).then(|| {
            let output;
            (output, is_whole) = recorder.end_window(engine, piece_bytes);
            Ok(output)
        })
    })
}
