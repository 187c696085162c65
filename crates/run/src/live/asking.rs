//! The run that a script asks for, and the launches that ask for it.

use std::io::Write;
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ranvier_model::{Editor, Model, Network, RunInputs, Step, TimeGrid};
use ranvier_request::{
    Error as Refusal, Experiment, ModelSource, Origin, RunName, RunRequest, is_same_place,
};
use ranvier_store::{Downloads, RunId, Store};
use tempfile::TempPath;

use super::stage::Stage;
use crate::Error;
use crate::results::mark_script;

/// The pause before a store that is away is tried again.
const RETRY: Duration = Duration::from_millis(500);

/// What a [`Controller`](super::Controller) is for.
pub struct ControllerOptions {
    /// What each launch asks for, but for its model and its times.
    pub request: RunRequest,
    /// The options of the command that say how to compute.
    pub flags: Vec<String>,
    /// The fixed length of the windows, if the `flags` give one.
    pub window_ms: Option<f64>,
    /// Where it may write models. All machines must see it.
    pub folder: PathBuf,
    /// Whether any machine may be on another host.
    pub is_remote: bool,
    /// If so, any address that the machines are given.
    pub address: Option<IpAddr>,
    /// If so, the ports that those can reach.
    pub ports: Option<RangeInclusive<u16>>,
    /// What the parent's script has given it since its last step, which its store does not have.
    pub inputs: RunInputs,
    /// Prints a warning of the controller's own.
    pub warn: fn(String),
}

/// One run of a script.
pub struct AskedRun {
    pub options: ControllerOptions,
    /// It is waited for when it is away.
    pub store: Store,
    /// The step at which the run begins.
    pub start: Step,
    /// That of the model, until the run has a state.
    pub dt_ms: f64,
    /// Set if the model names a list that only a store has.
    lists_in: Option<Store>,
    downloads: Downloads,
    /// The run that the store shows this script to be at work on.
    pub held: Option<RunId>,
    /// Tells that mark from those of other simulations.
    mark: u64,
    /// Whether the store was full or away when it was to be written.
    owes_mark: bool,
}

/// The command line of a launch.
pub struct CommandLine {
    pub words: Vec<String>,
    /// The file that they name.
    _model: TempPath,
}

impl AskedRun {
    /// With the stage of the model in this `file`, which has what the run inherits from any parent.
    pub async fn begin(options: ControllerOptions, file: &Path) -> Result<(Self, Stage), Error> {
        let warn = options.warn;
        let on_wait = move |why: &str| warn(format!("waiting for the store: {why}"));
        let (store, parent) =
            (Store::open(&options.request.out)?.with_patience(on_wait), options.request.parent()?);
        let origin = patiently(async || options.request.fork_origin(parent.as_ref()).await).await?;
        let ModelSource { model, lists_in, .. } = read_model(&options.request, file).await?;
        let inherited = origin.as_ref().map(Origin::inputs).transpose()?;
        let editor =
            Editor::with_inputs(model, inherited.unwrap_or_default().followed_by(options.inputs.clone()))?;
        let (start, dt_ms) =
            origin.map_or((0, editor.network().dt_ms), |it| (it.step, it.log.header().dt_ms));
        let mark = getrandom::u64().map_err(std::io::Error::from)?;
        Ok((
            Self {
                options,
                store,
                start,
                dt_ms,
                lists_in,
                downloads: Downloads::default(),
                held: None,
                mark,
                owes_mark: false,
            },
            Stage::new(editor, start),
        ))
    }

    /// The stage that follows an `earlier` one, with the model in this `file`.
    pub async fn next_stage(&mut self, earlier: &Stage, file: &Path) -> Result<Stage, Error> {
        let ModelSource { model, lists_in, .. } = read_model(&self.options.request, file).await?;
        let stage = Stage::new(earlier.editor.followed_by(model, earlier.step)?, earlier.step);
        if stage.step == 0 {
            self.dt_ms = stage.network().dt_ms;
        }
        self.lists_in = lists_in;
        Ok(stage)
    }

    /// Shows followers and removals that the script may take this `run` further, and no other. Whoever may only read a
    /// store still gets its results.
    pub async fn hold(&mut self, run: Option<RunId>) {
        if self.held == run && !self.owes_mark {
            return;
        }
        // This one does not wait for room in a full store.
        let Ok(store) = Store::open(&self.options.request.out) else { return };
        if let Some(earlier) = self.held.filter(|&it| Some(it) != run) {
            _ = store.mark_script(earlier, self.mark, None::<&()>).await;
            self.held = None;
        }
        if let Some(run) = run {
            // A call that is dropped or fails may still take effect.
            (self.held, self.owes_mark) = (Some(run), true);
            let marked = mark_script(&store, run, self.mark).await;
            self.owes_mark = marked.is_err_and(|error| error.is_transient() || error.is_full());
        }
    }

    /// Whether the model names a list that only the run's own store has.
    pub fn has_lists_from_its_store(&self) -> bool {
        self.lists_in.as_ref().is_some_and(|it| is_same_place(it, &self.store))
    }

    pub fn ms(&self, step: Step) -> f64 {
        TimeGrid::new(self.dt_ms).ms(step)
    }

    /// The network of a `stage`, with lists that can be read.
    pub async fn network(&self, stage: &Stage) -> Result<Network, Error> {
        let mut network = stage.network().clone();
        if let Some(store) = &self.lists_in {
            store.fetch_lists(&mut network, &self.downloads).await?;
        }
        Ok(network)
    }

    /// What a launch of the run's first `stage` asks for.
    pub async fn experiment(&self, stage: &Stage) -> Result<Experiment, Error> {
        let (request, _file) = self.with_model(self.options.request.clone(), &stage.first)?;
        Ok(patiently(async || request.resolve().await).await?.experiment)
    }

    /// For a `request` of this `model`, unless it names one.
    pub fn command_line(&self, request: RunRequest, model: &Model) -> Result<CommandLine, Error> {
        let (request, _model) = self.with_model(request, model)?;
        let request = serde_json::to_string(&request).expect("it was read from JSON");
        let words = ["run-request".into(), request].into_iter().chain(self.options.flags.iter().cloned());
        Ok(CommandLine { words: words.collect(), _model })
    }

    fn with_model(&self, mut request: RunRequest, model: &Model) -> Result<(RunRequest, TempPath), Error> {
        let mut file = tempfile::Builder::new()
            .prefix("model-")
            .suffix(".json")
            .make_in(&self.options.folder, |path| std::fs::File::create_new(path))?;
        file.write_all(model.to_json().as_bytes())?;
        if request.model == self.options.request.model {
            request.model = RunName { location: file.path().into(), ..RunName::default() };
        }
        Ok((RunRequest { is_of_script: true, ..request }, file.into_temp_path()))
    }
}

async fn read_model(request: &RunRequest, file: &Path) -> Result<ModelSource, Error> {
    let parent = request.parent.as_ref().map(|parent| parent.location.to_string_lossy());
    let stores = Vec::from_iter([request.out.as_str()].into_iter().chain(parent.as_deref()));
    let mut source = ModelSource::open(file, &stores).await?;
    // The script's author has never seen the file, so no message should name it.
    source.model = Model::with_unread_lists(serde_json::json!(source.model));
    Ok(source)
}

/// Waits for as long as a store is away.
async fn patiently<T>(read: impl AsyncFn() -> Result<T, Refusal>) -> Result<T, Refusal> {
    loop {
        match read().await {
            Err(Refusal::Store(error)) if error.is_transient() => tokio::time::sleep(RETRY).await,
            outcome => return outcome,
        }
    }
}
