//! Computing a run again in this process. Its results are a function of its header, its changes and its inputs.

use std::iter;
use std::ops::Range;
use std::sync::Arc;

use ranvier_engine::{BuildError, CpuEngine, Engine};
use ranvier_model::{Network, NeuronId, Step};
use ranvier_store::{Downloads, History, ModelChange, Piece, RankOutput, SavedState, StateReader, Store};

use crate::Error;
use crate::rank::Recorder;
use crate::resources::{LayoutRequest, Resources, part_bytes, piece_bytes};
use ranvier_request::{ModelSource, other_numerics};

/// The number of steps between two checks of whether the recorded spikes fill a piece.
const STRIDE: Step = 100;

/// One engine, on all cores, that goes through the committed steps of a run from its start.
pub struct Replay<E = CpuEngine> {
    store: Store,
    history: History,
    stage: Stage<E>,
}

/// The steps that are computed with one model of the log.
struct Stage<E> {
    /// The step after which that model holds, if it is that of a change.
    changed_at: Option<Step>,
    network: Arc<Network>,
    engine: E,
    recorder: Recorder,
    neurons: Vec<Range<NeuronId>>,
    piece_bytes: usize,
    _downloads: Downloads,
}

impl Replay {
    /// Builds the network, and loads the state that a fork began with.
    pub async fn open(store: &Store, history: &History) -> Result<Self, Error> {
        let header = history.header();
        if let Some(difference) = other_numerics(header) {
            return Err(Error::Refused(format!(
                "{difference}; only the release that made it can compute it again"
            )));
        }
        let stage = Stage::begin(store, history, header.start(), None).await?;
        Ok(Self { store: store.clone(), history: history.clone(), stage })
    }

    /// The last step taken.
    pub fn step(&self) -> Step {
        self.stage.engine.step()
    }

    /// Takes the steps through `end`, and keeps nothing of their output.
    pub async fn skip_to(&mut self, end: Step) -> Result<(), Error> {
        while self.step() < end {
            let commits = self.history.commits();
            let next = commits.get(commits.partition_point(|commit| commit.end() <= self.step()));
            let until = next.map_or(end, |commit| commit.end().min(end));
            self.prepare().await?;
            while self.stage.next_output(until)?.is_some() {}
            // A caller that can be interrupted gets its turn.
            tokio::task::yield_now().await;
        }
        self.stage.recorder.take_events(&mut self.stage.engine);
        Ok(())
    }

    /// The output of the committed window that has the step `end`, as far as that step, and then the state there. It is
    /// computed as it is asked for. The replay must not have begun that window, and skips any before it.
    pub async fn window_through(
        &mut self,
        end: Step,
    ) -> Result<impl Iterator<Item = Result<Piece, Error>>, Error> {
        let commits = self.history.commits();
        let commit = commits.get(commits.partition_point(|commit| commit.end() < end));
        let start = commit.map(|commit| commit.start).filter(|&start| self.step() <= start && start < end);
        self.skip_to(start.expect("the step is committed, and its window is still to come")).await?;
        self.prepare().await?;
        let (stage, mut is_over) = (&mut self.stage, false);
        Ok(iter::from_fn(move || {
            if is_over {
                return None;
            }
            let output = stage.next_output(end).transpose().unwrap_or_else(|| {
                let output;
                (output, is_over) = stage.recorder.end_window(&mut stage.engine, stage.piece_bytes);
                Ok(output)
            });
            is_over |= output.is_err();
            Some(output.map(|output| output.encode(&stage.network)))
        }))
    }

    /// Takes in what the store says of the rest of the present window.
    async fn prepare(&mut self) -> Result<(), Error> {
        let step = self.step();
        if change_at(&self.history, step).is_some() && self.stage.changed_at != Some(step) {
            // Each model takes over the state from the one before it, as it did through the store.
            let Stage { engine, recorder, neurons, .. } = &mut self.stage;
            recorder.take_events(engine);
            let state = recorder.state_of(engine, neurons);
            self.stage = Stage::begin(&self.store, &self.history, step, Some(state)).await?;
        }
        Ok(())
    }
}

fn change_at(history: &History, step: Step) -> Option<&ModelChange> {
    let changes = history.changes();
    changes.binary_search_by_key(&step, |change| change.step).ok().map(|place| &changes[place])
}

impl<E: Engine> Stage<E> {
    /// Takes steps towards `end` until their output fills a piece. `None` once it is there.
    fn next_output(&mut self, end: Step) -> Result<Option<RankOutput>, Error> {
        let Self { engine, recorder, .. } = self;
        while engine.step() < end {
            let until = end.min(engine.step() + STRIDE);
            recorder.advance(engine, until)?;
            if let Some(output) = recorder.take_if_full(engine) {
                return Ok(Some(output));
            }
        }
        Ok(None)
    }
}

impl Stage<CpuEngine> {
    /// For the steps after `start`. Without a `state`, that is the run's start.
    async fn begin(
        store: &Store,
        history: &History,
        start: Step,
        state: Option<SavedState>,
    ) -> Result<Self, Error> {
        let (header, change) = (history.header(), change_at(history, start));
        let (network, _downloads) = ModelSource::of_run(store, header, change)?.network().await?;
        let network = Arc::new(Network { past: store.source_stages(history, start).await?, ..network });
        let (layout, end) = (LayoutRequest::default(), history.committed());
        let resources = Resources::new(&network, &layout, Step::MAX, end)?;
        let plan = resources.first_plan(&network, &layout, None);
        resources.check_fit(&network, &plan).map_err(Error::Refused)?;

        let neurons = plan.owned(&network, 0);
        let config = resources.engine_config(&network, &plan, 0, end - start);
        let mut engine = CpuEngine::build(network.clone(), header.seeds(), &neurons, &config, start)?;
        let mut reader = StateReader::of_start(history, &neurons).filter(|_| state.is_none());
        let SavedState { states, mut in_flight, .. } = state.unwrap_or_default();
        states.into_iter().try_for_each(|states| engine.load(&states)).map_err(BuildError::from)?;
        while let Some(reader) = reader.as_mut().filter(|reader| !reader.is_finished()) {
            for state in reader.next(store, part_bytes(&resources.machine), &[]).await? {
                state.states.iter().try_for_each(|states| engine.load(states)).map_err(BuildError::from)?;
                in_flight.extend(state.in_flight);
            }
        }
        engine.check_loaded().map_err(BuildError::from)?;

        let piece_bytes = piece_bytes(&resources.machine);
        let recorder = Recorder::start(&network, &mut engine, neurons.clone(), in_flight, piece_bytes);
        let changed_at = change.map(|change| change.step);
        Ok(Self { changed_at, network, engine, recorder, neurons, piece_bytes, _downloads })
    }
}
