//! From a request to its runs. It reads each model and the warm-up once, and pins them for all runs.

use std::collections::{HashMap, HashSet};
use std::path::{self, Path, PathBuf};
use std::sync::Arc;

use ranvier_epoch::{Parent, ParentPin};
use ranvier_model::{Network, Seeds, TimeGrid};
use ranvier_run::{
    Error, Intent, LayoutRequest, ModelSource, Origin, RunEstimate, Taken, is_same_place, note_origins,
    note_overwriting, refuse_if_time_is_in_doubt,
};
use ranvier_store::{RunHeader, Store, StoreError};
use serde_json::json;

use crate::folder::WorkFolder;
use crate::packing::Threads;
use crate::{RunState, Sweep, SweepEvent, SweepPoint, SweepRequest, SweepRun, Variant};

const DEFAULT_SEEDS: Seeds = Seeds { seed: 1, trial: 0 };

impl Sweep {
    /// Works out the runs and their states, and removes none. It refuses a sweep whose model is valid at no point. If
    /// the model is invalid only at some points, their runs count as failed.
    pub async fn prepare(
        mut request: SweepRequest,
        mut on_event: impl FnMut(SweepEvent),
    ) -> Result<Self, Error> {
        request.out = absolute(&request.out)?;
        if Store::open(&request.out)?.header().await?.is_some() {
            return Err(Error::Refused(format!(
                "{} holds a run; give a sweep a folder of its own",
                request.out
            )));
        }
        let (points, shared) = (request.design.named_points(), ModelSource::open(&request.model, &[]).await?);
        let model_from = shared.run_store();
        let all_seeds = request.design.all_seeds(shared.seeds.unwrap_or(DEFAULT_SEEDS));
        let names =
            || points.iter().flat_map(|point| all_seeds.iter().map(|&seeds| point.name_of_run(seeds)));
        refuse_repeats(names())?;
        let (parent, from) = request.pin_parent(&shared, names()).await?.unzip();
        let sources = Sources::open(&points, shared, request.copy_of.as_deref()).await?;
        request.refuse_if_never_valid(&points, &sources)?;

        let mut sweep = Self { folder: WorkFolder::open(&request.out)?, request, parent, runs: Vec::new() };
        for point in &points {
            let source = sources.of(point);
            let kept = match sweep.request.variant(point, source) {
                Ok(variant) => Ok((sweep.folder.keep(&variant.model)?, Arc::new(variant))),
                Err(error) => Err(error),
            };
            for &seeds in &all_seeds {
                let mut run = sweep.request.run(point, seeds);
                let state = match &kept {
                    Ok((copy, variant)) => {
                        run.take(variant, copy, source, from.as_deref().unwrap_or_default());
                        sweep.look_at(&mut run, &sources, &mut on_event).await.map_err(|it| it.to_string())
                    }
                    Err(error) => Err(error.to_string()),
                };
                match state {
                    Ok(state) => run.state = state,
                    Err(why) => on_event(run.fail(why)),
                }
                if !sweep.parent.as_ref().is_some_and(|parent| source.is_run_in(&parent.store)) {
                    source.caveats().for_each(|message| on_event(run.warning(message)));
                }
                sweep.runs.push(run);
            }
            // Checking never yields by itself, so it could not be interrupted otherwise.
            tokio::task::yield_now().await;
        }
        if sweep.request.overwrite {
            let marked = sweep.runs.iter().filter_map(|run| Some((run, run.overwrites?)));
            let marked: Result<Vec<_>, StoreError> = marked
                .map(|(run, old)| Ok((Store::open(&run.store)?, old, run.overwrites_through)))
                .collect();
            let marked = marked?;
            let state_from = sweep.parent.as_ref().map(|parent| (&parent.store, Taken::State));
            for (origin, taken) in model_from.iter().map(|store| (store, Taken::Model)).chain(state_from) {
                for (store, ..) in &marked {
                    refuse_if_time_is_in_doubt(origin, taken, store).await?;
                }
            }
            let folder = Store::open(&sweep.request.out)?;
            let intent = match marked.first() {
                Some((store, ..)) => Intent::Replace(store),
                None if sweep.runs.iter().all(|run| matches!(run.state, RunState::Finished)) => {
                    Intent::Resume
                }
                None => Intent::Create,
            };
            note_origins(&folder, &sweep.wording(), sweep.origins(&sources).await?, intent).await?;
            note_overwriting(&folder, &marked, None).await?;
        }
        Ok(sweep)
    }

    /// What tells it from other sweeps of its script into the same folder.
    fn wording(&self) -> String {
        let SweepRequest { set, scale, duration_ms, .. } = &self.request;
        json!([set, scale, duration_ms, Vec::from_iter(self.runs.iter().map(|run| &run.name))]).to_string()
    }

    async fn origins(&self, sources: &Sources) -> Result<Vec<Origin>, Error> {
        let models = sources.own.values().chain([&sources.shared]);
        let mut origins = Vec::from_iter(models.filter_map(Origin::of_model));
        if let Some(parent) = &self.parent {
            origins.extend(Origin::of_parent(parent).await?);
        }
        Ok(origins)
    }
}

/// The models that a sweep's points begin with.
pub(crate) struct Sources {
    shared: ModelSource,
    own: HashMap<PathBuf, ModelSource>,
    /// The store from which the shared one was copied.
    original: Option<Store>,
}

impl Sources {
    async fn open(points: &[SweepPoint], shared: ModelSource, original: Option<&str>) -> Result<Self, Error> {
        let mut own = HashMap::new();
        for path in points.iter().filter_map(|point| point.model.as_ref()) {
            if !own.contains_key(path) {
                own.insert(path.clone(), ModelSource::open(path, &[]).await?);
                tokio::task::yield_now().await;
            }
        }
        Ok(Self { shared, own, original: original.map(Store::open).transpose()? })
    }

    fn of(&self, point: &SweepPoint) -> &ModelSource {
        point.model.as_ref().map_or(&self.shared, |path| &self.own[path])
    }

    /// Whether one of them is the model of the run in `store`.
    pub(crate) fn include(&self, store: &Store) -> bool {
        self.own.values().chain([&self.shared]).any(|source| source.is_run_in(store))
            || self.original.as_ref().is_some_and(|original| is_same_place(original, store))
    }
}

impl SweepRun {
    /// Gives it its model, which is kept in the file `copy`, and the arguments that name the warm-up.
    fn take(&mut self, variant: &Arc<Variant>, copy: &Path, source: &ModelSource, from: &[String]) {
        let lists_in = source.lists_in.as_ref().map_or(self.store.clone(), Store::to_string);
        self.arguments.extend([copy.display().to_string(), format!("--copy-with-lists-in={lists_in}")]);
        self.arguments.extend_from_slice(from);
        (self.variant, self.threads) = (Some(variant.clone()), variant.threads);
    }
}

impl SweepRequest {
    /// The warm-up as it is now or at the time that is asked for, and the arguments that give `ranvier run` just that. If it
    /// has been deleted, it is the one that the first of the runs with these `names` began from.
    async fn pin_parent(
        &self,
        source: &ModelSource,
        names: impl Iterator<Item = String>,
    ) -> Result<Option<(Parent, Vec<String>)>, Error> {
        let Some(location) = self.parent.as_deref().map(absolute).transpose()? else { return Ok(None) };
        let store = source.open_to_continue(&location, self.parent_id)?;
        let pin = ParentPin { changes: source.changes_of(&store), ..ParentPin::default() };
        let mut parent = Parent { store, location, pin };
        let asked = |grid: TimeGrid| self.parent_time_ms.map(|ms| grid.last_step_by(ms));
        let (grid, step, fingerprint) = match parent.remaining_log().await? {
            Some(log) => {
                parent.refuse_if_changed(&log)?;
                let grid = log.header().time_grid();
                let step = asked(grid).unwrap_or(log.committed());
                (grid, step, Some(parent.store.fingerprint(&log, step).await?))
            }
            None => {
                let fork = self.first_fork_of(&parent, names).await?;
                let (grid, start) = (fork.time_grid(), fork.start());
                (grid, asked(grid).unwrap_or(start), fork.parent.and_then(|recorded| recorded.fingerprint))
            }
        };
        // From here on the pin stands for it, which a warm-up that is made again also matches.
        (parent.store, parent.pin) =
            (parent.store.expecting(None), ParentPin { step: Some(step), fingerprint, changes: None });
        let mut arguments =
            vec![format!("--from={}", parent.location), format!("--from-time={}", grid.ms(step))];
        arguments.extend(fingerprint.map(|fingerprint| format!("--from-fingerprint={fingerprint}")));
        Ok(Some((parent, arguments)))
    }

    async fn first_fork_of(
        &self,
        parent: &Parent,
        names: impl Iterator<Item = String>,
    ) -> Result<RunHeader, Error> {
        for name in names {
            if let Ok(Some(header)) = Store::open(&self.store_of(&name))?.header().await
                && header.parent.as_ref().is_some_and(|recorded| parent.is_where(recorded))
            {
                return Ok(header);
            }
        }
        // A loss of records is the better reason to give.
        parent.store.summary().await?;
        Err(StoreError::NoRun(parent.store.to_string()).into())
    }

    /// A model that is valid at no point most likely comes from a misspelt path, so nothing should be written.
    fn refuse_if_never_valid(&self, points: &[SweepPoint], sources: &Sources) -> Result<(), Error> {
        let mut first_error = None;
        for point in points {
            match self.variant(point, sources.of(point)) {
                Ok(_) => return Ok(()),
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        first_error.map_or(Ok(()), Err)
    }

    fn variant(&self, point: &SweepPoint, source: &ModelSource) -> Result<Variant, Error> {
        let mut model = source.model.clone();
        model.set_all(self.set.iter().chain(&point.set))?;
        if let Some(factor) = self.scale {
            model = model.scaled(factor)?;
        }
        let network = Arc::new(model.check()?);
        Ok(Variant { threads: self.useful_threads(&network)?, model, network })
    }

    /// A run gets the same share of the memory as of the cores, so a large model needs several threads.
    fn useful_threads(&self, network: &Arc<Network>) -> Result<Threads, Error> {
        if let Some(threads) = self.threads {
            return Ok(Threads::exactly(threads));
        }
        let plan_on = |cores| {
            let layout = LayoutRequest {
                cores: Some(cores),
                memory_bytes: Some(self.memory_of(cores)),
                ..LayoutRequest::default()
            };
            RunEstimate::new(network.clone(), &layout, self.duration_ms, None, None)
        };
        let mut fewest = 1;
        while fewest < self.cores && !plan_on(fewest)?.fits() {
            fewest = (2 * fewest).min(self.cores);
        }
        Ok(Threads::between(fewest, plan_on(self.cores)?.threads(), network.neuron_count()))
    }

    pub(crate) fn memory_of(&self, threads: u32) -> u64 {
        self.memory_bytes / u64::from(self.cores) * u64::from(threads.min(self.cores))
    }

    fn store_of(&self, name: &str) -> String {
        format!("{}/{name}", self.out)
    }

    fn run(&self, point: &SweepPoint, seeds: Seeds) -> SweepRun {
        let name = point.name_of_run(seeds);
        let store = self.store_of(&name);
        let arguments = vec![
            format!("--out={store}"),
            format!("--duration={}", self.duration_ms),
            format!("--seed={}", seeds.seed),
            format!("--trial={}", seeds.trial),
        ];
        SweepRun {
            name,
            store,
            parameters: point.parameters.clone(),
            seeds,
            arguments,
            variant: None,
            overwrites: None,
            overwrites_through: None,
            threads: Threads::exactly(1),
            state: RunState::Unfinished,
        }
    }
}

fn refuse_repeats(names: impl Iterator<Item = String>) -> Result<(), Error> {
    let mut seen = HashSet::new();
    match names.into_iter().find(|name| !seen.insert(name.clone())) {
        Some(name) => {
            Err(Error::Refused(format!("the run {name} comes twice; give each value, seed and trial once")))
        }
        None => Ok(()),
    }
}

fn absolute(location: &str) -> Result<String, Error> {
    let location =
        if location.contains("://") { location.into() } else { path::absolute(Path::new(location))? };
    Ok(location.display().to_string().trim_end_matches('/').to_owned())
}
