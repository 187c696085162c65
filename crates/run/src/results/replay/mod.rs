//! Computing a run again in this process. Its results are a function of its header, its changes and its inputs.

mod focus;
mod known;
mod partial;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::{iter, slice};

use ranvier_engine::{BuildError, Config, Engine, footprint};
use ranvier_model::{Answer, Editor, Network, NeuronId, Projection, Query, Seeds, Step};
use ranvier_request::{ModelSource, other_draws, other_numerics};
use ranvier_store::{
    Activity, Commit, Downloads, Input, ModelChange, ModelHistory, Parts, Piece, RankOutput, SavedState,
    StateReader, Store, StoreError, WindowReader,
};

use self::focus::Focus;
pub use self::partial::{PartialReplay, ReplayRequest, ReplaySubject, Replayed};
use crate::Error;
use crate::rank::Recorder;
use crate::resources::{LayoutRequest, Resources, part_bytes, piece_bytes};

/// The number of steps between two checks of whether the recorded spikes fill a piece.
const STRIDE: Step = 100;

/// One engine, on all cores, that goes through the committed steps of a run, from its start or from a kept state. It fails
/// at the end of a window that has not come out as it was committed.
pub struct Replay {
    store: Store,
    history: ModelHistory,
    /// Set if it computes only some of the neurons.
    focus: Option<Focus>,
    stage: Stage,
    engine: Box<dyn Engine>,
    recorder: Recorder,
    /// Whether the engine has been given another network than the stage's, to be read.
    is_lent: bool,
    windows: WindowReader,
    /// The window that it is in, or has just ended.
    window: Option<Commit>,
    /// The inputs with edits that are still to be made in the window that ends at `edits_through`.
    edits: VecDeque<Input>,
    edits_through: Step,
    /// What it has computed of that window.
    activity: Activity,
}

/// One model of the log, with the edits that have been made to it so far.
struct Stage {
    /// The step after which that model holds, if it is that of a change.
    changed_at: Option<Step>,
    editor: Editor,
    seeds: Seeds,
    neurons: Vec<Range<NeuronId>>,
    config: Config,
    resources: Resources,
    /// As it was when the replay entered the stage, which says as well as any what is recorded.
    network: Arc<Network>,
    _downloads: Downloads,
}

impl Replay {
    /// Builds the network, and loads the state at `start`, which [`Store::nearest_state`] has given.
    pub async fn open(store: &Store, history: &ModelHistory, start: Step) -> Result<Self, Error> {
        Self::within(&LayoutRequest::default(), store, history, start, None).await
    }

    /// The same with the memory and the threads of a `layout` of one rank. The state may be one that was `saved` elsewhere.
    pub async fn within(
        layout: &LayoutRequest,
        store: &Store,
        history: &ModelHistory,
        start: Step,
        saved: Option<(&Store, Parts)>,
    ) -> Result<Self, Error> {
        Self::focused(layout, store, history, start, saved, None)
            .await
            .map_err(|error| unconfirmed(history, error))
    }

    async fn focused(
        layout: &LayoutRequest,
        store: &Store,
        history: &ModelHistory,
        start: Step,
        saved: Option<(&Store, Parts)>,
        focus: Option<Focus>,
    ) -> Result<Self, Error> {
        if let Some(difference) = other_draws(history.header()) {
            return Err(Error::Refused(format!(
                "{difference}; only a release of its own numerics can compute it again"
            )));
        }
        // As in a replay that has come from further back, a change at `start` is made only before the next step.
        let is_made = |change: &&ModelChange| change.step < start || change.step == history.header().start();
        let change = history.changes().iter().rfind(is_made);
        let stage = Stage::at(store, history, change, start, layout, focus.as_ref()).await?;
        let Stage { network, seeds, neurons, config, resources, .. } = &stage;
        let (mut engine, mut in_flight) =
            (ranvier_engine::build(network.clone(), *seeds, neurons, config, start)?, Vec::new());
        let (source, parts) = match saved {
            Some((other, parts)) => (other, Some(parts)),
            None => (store, store.state_at(history, start).await?),
        };
        let mut reader = parts.map(|parts| StateReader::new(history, &parts, neurons));
        while let Some(reader) = reader.as_mut().filter(|reader| !reader.is_finished()) {
            for state in reader.next(source, part_bytes(&resources.machine), &[]).await? {
                engine.load(&state.states).map_err(BuildError::from)?;
                in_flight.extend(state.in_flight);
            }
        }
        engine.check_loaded().map_err(BuildError::from)?;
        let recorder =
            Recorder::start(network, &mut *engine, neurons.clone(), in_flight, stage.piece_bytes());
        let (store, history, edits) = (store.clone(), history.clone(), VecDeque::new());
        Ok(Self {
            windows: WindowReader::new(&history, start),
            window: None,
            store,
            history,
            focus,
            stage,
            engine,
            recorder,
            is_lent: false,
            edits,
            edits_through: start,
            activity: Activity::default(),
        })
    }

    /// The last step taken.
    pub fn step(&self) -> Step {
        self.engine.step()
    }

    /// The spikes by population since the start of the window that it is within.
    pub fn counts_in_window(&self) -> &[u64] {
        &self.activity.counts
    }

    /// Takes the steps through `end`, and keeps nothing of their output.
    pub async fn skip_to(&mut self, end: Step) -> Result<(), Error> {
        while self.step() < end {
            let until = self.prepare().await?.min(end);
            while self.step() < until {
                if let Some(output) = self.next_output(until.min(self.step() + STRIDE))? {
                    self.encode(&output, false)?;
                }
                // A caller that can be interrupted gets its turn.
                tokio::task::yield_now().await;
            }
            let rest = self.recorder.take_events(&mut *self.engine);
            self.encode(&rest, true)?;
        }
        Ok(())
    }

    /// Takes the steps of the window that has the next one, and gives its end.
    pub async fn skip_window(&mut self) -> Result<Step, Error> {
        let end = self.prepare().await?;
        self.skip_to(end).await.map(|()| end)
    }

    /// Goes on to the end of the window that it is in. Only then is what it has given of that window known to be right.
    pub async fn finish_window(&mut self) -> Result<(), Error> {
        self.skip_to(self.edits_through).await
    }

    /// Also counts the `output`, and checks the window if that `is_last` of its last step.
    fn encode(&mut self, output: &RankOutput, is_last: bool) -> Result<Piece, Error> {
        let piece = output.encode(&self.stage.network);
        self.activity += piece.activity();
        if let Some(window) = self.window.as_ref().filter(|it| is_last && self.step() == it.end()) {
            let activity = std::mem::take(&mut self.activity);
            let checked = window.check_recomputed(self.step(), &activity);
            checked.map_err(|violation| unconfirmed(&self.history, StoreError::from(violation).into()))?;
        }
        Ok(piece)
    }

    /// The output of the committed window that has the step `end`, as far as that step, and then the state there. It is
    /// computed as it is asked for. The replay must not have begun that window, and skips any before it.
    pub async fn window_through(
        &mut self,
        end: Step,
    ) -> Result<impl Iterator<Item = Result<Piece, Error>>, Error> {
        while self.prepare().await? < end {
            self.finish_window().await?;
        }
        let start = self.window.as_ref().map(|window| window.start);
        assert!(start == Some(self.step()) && self.step() < end, "the window is still to come");
        let mut is_over = false;
        Ok(iter::from_fn(move || {
            if is_over {
                return None;
            }
            let output = self.next_output(end).transpose().unwrap_or_else(|| {
                let output;
                (output, is_over) = self.recorder.end_window(&mut *self.engine, self.stage.piece_bytes());
                Ok(output)
            });
            let piece = output.and_then(|output| self.encode(&output, is_over));
            is_over |= piece.is_err();
            Some(piece)
        }))
    }

    /// The present state of these `neurons`, once all output so far has been taken.
    pub fn state_of(&mut self, neurons: Range<NeuronId>) -> impl Iterator<Item = Piece> {
        let mut is_over = false;
        iter::from_fn(move || {
            if is_over {
                return None;
            }
            let (RankOutput { step, states, in_flight, .. }, is_last) =
                self.recorder.end_window(&mut *self.engine, self.stage.piece_bytes());
            is_over = is_last;
            let SavedState { states, in_flight, .. } =
                SavedState { step, states, in_flight }.slice(slice::from_ref(&neurons));
            Some(RankOutput { step, states, in_flight, ..RankOutput::default() }.encode(&self.stage.network))
        })
    }

    /// What ranks would answer that have the present state and this `network`, whatever the run went on with.
    pub fn read_with(&mut self, network: &Network, query: &Query) -> Result<Answer, Error> {
        self.is_lent = true;
        self.restart(Network { past: self.stage.network.past.clone(), ..network.clone() })?;
        // An engine answers in its own order.
        Ok(Answer::merge(query, vec![self.engine.read(query)?]))
    }

    /// Takes in what the store says of the window that the next step is in, and gives its end.
    async fn prepare(&mut self) -> Result<Step, Error> {
        self.enter_window().await.map_err(|error| unconfirmed(&self.history, error))
    }

    async fn enter_window(&mut self) -> Result<Step, Error> {
        let step = self.step();
        let change = change_at(&self.history, step);
        let is_changed = change.is_some() && self.stage.changed_at != Some(step);
        if is_changed {
            // The engine holds some of the memory that was free at first.
            let Resources { machine, synapses, .. } = self.stage.resources;
            let layout = LayoutRequest { synapses, ..LayoutRequest::of_one_rank(&machine) };
            self.stage =
                Stage::at(&self.store, &self.history, change, step, &layout, self.focus.as_ref()).await?;
        }
        if std::mem::take(&mut self.is_lent) || is_changed {
            self.restart(self.stage.editor.network().clone())?;
        }
        if self.edits_through <= step {
            // A call that has failed, or was dropped, may have read the window already.
            if self.window.as_ref().is_none_or(|last| last.end() <= step) {
                self.window = self.windows.next(&self.store, &self.history).await?;
            }
            let window = self.window.as_ref().expect("the step is committed");
            if window.inputs.is_some() {
                self.edits = self.store.inputs_of(window).await?.into();
                self.edits.retain(|input| !input.edits.is_empty());
            }
            self.edits_through = window.end();
        }
        Ok(self.edits_through)
    }

    /// Has another network take over the state, as it does through the store.
    fn restart(&mut self, network: Network) -> Result<(), BuildError> {
        let Self { engine, recorder, stage, focus, .. } = self;
        let (neurons, network) = match focus {
            Some(focus) => (focus.computed.clone(), Arc::new(focus.applied_to(network))),
            None => (network.populations.iter().map(|it| it.neurons.clone()).collect(), Arc::new(network)),
        };
        let step = engine.step();
        recorder.take_events(&mut **engine);
        // At time 0 the state is the network's own, and another may have other neurons.
        let state =
            if step > 0 { recorder.state_of(&mut **engine, &stage.neurons) } else { SavedState::default() };
        engine.restart(network.clone(), stage.seeds, &neurons, &stage.config, step, false)?;
        engine.load(&state.states)?;
        engine.check_loaded()?;
        *recorder = Recorder::start(&network, &mut **engine, neurons, state.in_flight, stage.piece_bytes());
        Ok(())
    }

    /// Takes steps towards `end` until their output fills a piece. `None` once it is there.
    fn next_output(&mut self, end: Step) -> Result<Option<RankOutput>, Error> {
        self.take_steps(end).map_err(|error| unconfirmed(&self.history, error))
    }

    fn take_steps(&mut self, end: Step) -> Result<Option<RankOutput>, Error> {
        let Self { engine, recorder, edits, stage, .. } = self;
        while let step = engine.step()
            && step < end
        {
            if let Some(input) = edits.pop_front_if(|input| input.step == step) {
                input.apply_to(&mut stage.editor)?.iter().try_for_each(|change| engine.edit(change))?;
            }
            let next_edit = edits.front().map_or(end, |input| input.step);
            recorder.advance(&mut **engine, end.min(next_edit).min(step + STRIDE))?;
            if let Some(output) = recorder.take_if_full(&mut **engine) {
                return Ok(Some(output));
            }
        }
        Ok(None)
    }
}

/// Computes all windows that have some of these `steps`, from the nearest state, and tells `on_window` the end of each. It
/// fails unless the log's digests confirm every spike and sample.
pub(super) async fn confirm(
    store: &Store,
    history: &ModelHistory,
    steps: Range<Step>,
    mut on_window: impl FnMut(Step),
) -> Result<(), Error> {
    let start = store.nearest_state(history, steps.start).await?;
    let mut replay = Replay::open(store, history, start).await?;
    while replay.step() < steps.end.min(history.committed()) {
        on_window(replay.skip_window().await?);
    }
    Ok(())
}

/// For a run of other numerics, turns an `error` that a change of numerics can explain into a refusal that says so.
fn unconfirmed(history: &ModelHistory, error: Error) -> Error {
    let why = match &error {
        Error::OtherSpikes(spike) => format!("computed again, {spike}"),
        Error::Model(_) | Error::Build(_) | Error::Neuron(_) | Error::Store(StoreError::Refused(_)) => {
            error.to_string()
        }
        _ => return error,
    };
    match other_numerics(history.header()) {
        Some(other) => Error::Refused(format!(
            "{other}, which does not reproduce it ({why}), so only a release of the run's numerics can"
        )),
        None => error,
    }
}

fn change_at(history: &ModelHistory, step: Step) -> Option<&ModelChange> {
    let changes = history.changes();
    changes.binary_search_by_key(&step, |change| change.step).ok().map(|place| &changes[place])
}

/// How to build only these `neurons`. The whole network need not fit into this machine.
fn config_for_some(
    network: &Network,
    neurons: &[Range<NeuronId>],
    resources: &Resources,
    steps_left: Step,
) -> Result<Config, Error> {
    let (threads, memory_bytes) = (resources.machine.threads as usize, resources.machine.memory_bytes);
    let config = Config { threads, memory_bytes: memory_bytes / 2, steps_left, ..Config::default() };
    let remedy = if network.projections.iter().any(Projection::reads_source_variables) {
        "each population whose variables they read is computed with them, so take fewer, or a larger machine"
    } else {
        "replay fewer at a time"
    };
    match footprint(network, neurons, &config).drawn_bytes {
        needed if needed <= memory_bytes => Ok(config),
        needed => Err(Error::Refused(format!(
            "these neurons need {} MiB, and this machine has {} MiB; {remedy}",
            needed >> 20,
            memory_bytes >> 20
        ))),
    }
}

impl Stage {
    /// The model of a `change`, or else the run's first, with the edits before `start`.
    async fn at(
        store: &Store,
        history: &ModelHistory,
        change: Option<&ModelChange>,
        start: Step,
        layout: &LayoutRequest,
        focus: Option<&Focus>,
    ) -> Result<Self, Error> {
        let header = history.header();
        let since = change.map_or(header.start(), |change| change.step);
        let source = ModelSource::of_run(store, header, change)?;
        let (network, _downloads) = source.network().await?;
        let network = Network { past: store.run_past(history, since).await?, ..network };
        let end = history.committed();
        let resources = Resources::new(&network, layout, Step::MAX, end)?;
        let mut editor = Editor::new(source.model, network);
        for input in store.edits(history, since..start).await? {
            input.apply_to(&mut editor)?;
        }
        let network = editor.network().clone();
        let (neurons, config, network) = match focus {
            Some(focus) => {
                let config = config_for_some(&network, &focus.computed, &resources, end - start)?;
                (focus.computed.clone(), config, focus.applied_to(network))
            }
            None => {
                let plan = resources.first_plan(&network, layout, None);
                resources.check_fit(&network, &plan).map_err(Error::Refused)?;
                (plan.owned(&network, 0), resources.engine_config(&network, &plan, 0, end - start), network)
            }
        };
        Ok(Self {
            changed_at: change.map(|change| change.step),
            seeds: header.seeds(),
            neurons,
            config,
            resources,
            editor,
            network: Arc::new(network),
            _downloads,
        })
    }

    fn piece_bytes(&self) -> usize {
        piece_bytes(&self.resources.machine)
    }
}
