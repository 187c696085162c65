//! From a request to its runs. It reads each model and the warm-up once, and pins them for all runs.

use std::collections::{HashMap, HashSet};
use std::path::{self, Path, PathBuf};
use std::sync::Arc;

use ranvier_model::{Model, Network, Seeds};
use ranvier_request::{ModelSource, Parent, RunName, RunRequest};
use ranvier_run::{Error, LayoutRequest, RunEstimate};
use ranvier_store::{RunHeader, Store};
use tokio::sync::OnceCell;

use crate::folder::WorkFolder;
use crate::packing::Threads;
use crate::{RunState, Sweep, SweepEvent, SweepPoint, SweepRequest, SweepRun, Variant};

impl Sweep {
    /// Works out the runs and their states, and retires none. It refuses a sweep whose model is valid at no point. If
    /// the model is invalid only at some points, their runs count as failed.
    pub async fn prepare(
        mut request: SweepRequest,
        mut on_event: impl FnMut(SweepEvent),
    ) -> Result<Self, Error> {
        let asked = &mut request.runs;
        asked.check_names().await?;
        asked.out = absolute(&asked.out)?;
        if Store::open(&asked.out)?.header().await?.is_some() {
            return Err(Error::Refused(format!(
                "{} holds a run; give a sweep a folder of its own",
                asked.out
            )));
        }
        if let Some(parent) = &mut asked.parent {
            parent.location = absolute(&parent.location.to_string_lossy())?.into();
        }
        let (points, parent) = (request.design.named_points(), asked.parent()?);
        let earlier = EarlierRuns { folder: Store::open(&asked.out)?, stores: OnceCell::new() };
        let mut sources = Sources::open(&request, &points, &earlier).await?;
        let seeds_by_point = request.seeds_by_point(&points, &sources, &earlier).await?;
        let runs = points.iter().zip(&seeds_by_point);
        let runs = runs.flat_map(|(point, all_seeds)| all_seeds.iter().map(move |&seeds| (point, seeds)));
        refuse_repeats(runs.clone().map(|(point, seeds)| point.name_of_run(seeds)))?;
        let requests = Vec::from_iter(runs.map(|(point, seeds)| request.request_of(point, seeds)));
        let warning;
        (sources.shared, warning) = model_meant(sources.shared, &requests).await?;
        request.pin_parent(&requests).await?;
        request.refuse_if_never_valid(&points, &sources)?;

        let mut sweep = Self { folder: WorkFolder::open(&request.runs.out)?, request, runs: Vec::new() };
        for (point, all_seeds) in points.iter().zip(seeds_by_point) {
            let source = sources.of(point);
            let variant = async {
                let (request, model) = (&sweep.request, sweep.request.model_at(point, source)?);
                request.variant(request.request_of(point, all_seeds[0]).inheriting(model).await?)
            };
            let kept = match variant.await {
                Ok(variant) => Ok((sweep.folder.keep(&variant.model)?, Arc::new(variant))),
                Err(error) => Err(error),
            };
            for &seeds in &all_seeds {
                let mut run = sweep.request.run(point, seeds);
                let state = match &kept {
                    Ok((copy, variant)) => {
                        run.take(variant, copy, source);
                        sweep.look_at(&mut run, &sources, &mut on_event).await.map_err(|it| it.to_string())
                    }
                    Err(error) => Err(error.to_string()),
                };
                match state {
                    Ok(state) => run.state = state,
                    Err(why) => on_event(run.fail(why)),
                }
                let copied = source.lists_in.as_ref().filter(|_| source.seeds.is_none());
                let copied =
                    copied.map(|store| format!("a connection list is gone, so the copy in {store} is used"));
                let caveats = source
                    .caveats()
                    .filter(|_| !parent.as_ref().is_some_and(|it| source.is_run_in(&it.store)));
                caveats
                    .chain(warning.clone())
                    .chain(copied)
                    .for_each(|message| on_event(run.warning(message)));
                sweep.runs.push(run);
            }
            // Checking never yields by itself, so it could not be interrupted otherwise.
            tokio::task::yield_now().await;
        }
        Ok(sweep)
    }
}

/// All runs have one model of a store. The first of them that exists says which, if that is not the `latest`.
async fn model_meant(
    latest: ModelSource,
    requests: &[RunRequest],
) -> Result<(ModelSource, Option<String>), Error> {
    for request in requests.iter().filter(|_| latest.changed_at_ms.is_some()) {
        if !request.existing_runs().await?.is_empty() {
            return Ok(request
                .earlier_model(&latest)
                .await?
                .map_or((latest, None), |(it, warning)| (it, Some(warning))));
        }
    }
    Ok((latest, None))
}

/// The models that a sweep's points begin with.
pub(crate) struct Sources {
    shared: ModelSource,
    own: HashMap<PathBuf, ModelSource>,
}

/// The runs that a sweep's folder has already. They stand in for a list or a parent that is gone.
struct EarlierRuns {
    folder: Store,
    stores: OnceCell<Vec<String>>,
}

impl EarlierRuns {
    async fn stores(&self) -> Result<&[String], Error> {
        let find = async || self.folder.stores_below().await.map(|found| found.locations);
        Ok(self.stores.get_or_try_init(find).await?)
    }

    /// Those that began from where this `parent` was, with their seeds.
    async fn forks_of(&self, parent: &Parent) -> Result<Vec<(&String, Seeds)>, Error> {
        let mut forks = Vec::new();
        for store in self.stores().await? {
            if let Ok(Some(header)) = Store::open(store)?.header().await
                && header.parent.as_ref().is_some_and(|recorded| parent.is_where(recorded))
            {
                forks.push((store, header.seeds()));
            }
        }
        Ok(forks)
    }

    /// The model that some `points` have. A list that is gone is taken from their runs, if those agree, or else from the parent.
    async fn model(
        &self,
        name: &RunName,
        request: &SweepRequest,
        points: &[&SweepPoint],
    ) -> Result<ModelSource, Error> {
        if let Ok(source) = ModelSource::named(name, &[]).await {
            return Ok(source);
        }
        let (folder, mut found) = (format!("{}/", self.folder), None::<(&String, ModelSource)>);
        for store in self.stores().await? {
            if store
                .strip_prefix(&folder)
                .is_some_and(|run| points.iter().any(|point| request.design.may_have(point, run)))
                && let Ok(source) = ModelSource::named(name, &[store]).await
                && let (first, known) = found.get_or_insert((store, source.clone()))
                && !known.model.differences(&source.model).is_empty()
            {
                return Err(Error::Refused(format!(
                    "a connection list of {} is gone, and {first} and {store} have different copies; put it back",
                    name.location.display()
                )));
            }
        }
        if let Some((_, source)) = found {
            return Ok(source);
        }
        let parent = request.runs.parent.as_ref().map(|parent| parent.location.to_string_lossy());
        Ok(ModelSource::named(name, parent.as_deref().as_slice()).await?)
    }
}

impl Sources {
    async fn open(
        request: &SweepRequest,
        points: &[SweepPoint],
        earlier: &EarlierRuns,
    ) -> Result<Self, Error> {
        let shared = &request.runs.model;
        let having = |file: &PathBuf| {
            Vec::from_iter(points.iter().filter(|it| it.model.as_ref().unwrap_or(&shared.location) == file))
        };
        let (shared, mut own) =
            (earlier.model(shared, request, &having(&shared.location)).await?, HashMap::new());
        for path in points.iter().filter_map(|point| point.model.as_ref()) {
            if !own.contains_key(path) {
                own.insert(path.clone(), earlier.model(&RunName::parse(path), request, &having(path)).await?);
                tokio::task::yield_now().await;
            }
        }
        Ok(Self { shared, own })
    }

    fn of(&self, point: &SweepPoint) -> &ModelSource {
        point.model.as_ref().map_or(&self.shared, |path| &self.own[path])
    }

    /// Whether one of them is the model of the run in `store`.
    pub(crate) fn include(&self, store: &Store) -> bool {
        self.own.values().chain([&self.shared]).any(|source| source.is_run_in(store))
    }
}

impl SweepRun {
    /// Gives it its model, which is kept in the file `copy` with all overrides applied.
    fn take(&mut self, variant: &Arc<Variant>, copy: &Path, source: &ModelSource) {
        let request = &mut self.request;
        request.lists_in = Some(source.lists_in.as_ref().map_or(request.out.clone(), Store::to_string));
        request.model = RunName { location: copy.into(), ..RunName::default() };
        (request.set, request.scale) = (Vec::new(), None);
        (self.variant, self.threads) = (Some(variant.clone()), variant.threads);
    }
}

impl SweepRequest {
    /// The seeds and trials of each point's runs. A model that is taken from a run keeps that run's, as in a single launch.
    async fn seeds_by_point(
        &self,
        points: &[SweepPoint],
        sources: &Sources,
        earlier: &EarlierRuns,
    ) -> Result<Vec<Vec<Seeds>>, Error> {
        let (parent, mut asked) = (self.runs.parent()?, self.runs.clone());
        if let Some(parent) = &parent
            && !matches!(parent.store.header().await, Ok(Some(_)))
        {
            let forks = earlier.forks_of(parent).await?;
            let differ = |pair: &[(&String, Seeds)]| {
                let [first, second] = [pair[0].1, pair[1].1].map(|Seeds { seed, trial }| {
                    self.design.all_seeds(Seeds {
                        seed: asked.seed.unwrap_or(seed),
                        trial: asked.trial.unwrap_or(trial),
                    })
                });
                first != second
            };
            if forks.windows(2).any(differ) {
                return Err(Error::Refused(format!(
                    "there is no run in {} any more, and its forks differ in their seeds or trials; give those that you mean",
                    parent.store
                )));
            }
            forks.first().into_iter().for_each(|(fork, _)| asked.out.clone_from(fork));
        }
        let (usual, mut all) = (asked.seeds(&sources.shared, parent.as_ref()).await?, Vec::new());
        for point in points {
            let own = match sources.of(point) {
                source if point.model.is_some() && source.seeds.is_some() => {
                    asked.seeds(source, parent.as_ref()).await?
                }
                _ => Seeds { seed: point.seed.unwrap_or(usual.seed), ..usual },
            };
            all.push(self.design.all_seeds(own));
        }
        Ok(all)
    }

    /// Names the warm-up by its time and its history, so that all runs begin from the same state whenever they are launched.
    /// If no new fork can begin from it, the forks among `requests` that exist still resume.
    async fn pin_parent(&mut self, requests: &[RunRequest]) -> Result<(), Error> {
        let (Some(parent), Some(name)) = (self.runs.parent()?, &mut self.runs.parent) else { return Ok(()) };
        let start = parent.start().await;
        // From here on its history stands for it, which a warm-up that is made again also has.
        if let Ok((log, step)) = &start {
            name.at_ms = Some(log.header().time_grid().ms(*step));
            name.fingerprint = Some(parent.store.fingerprint(log, *step).await?);
            if parent.store.run_id().await? == Some(log.run()) {
                name.run_id = None;
            }
        }
        let mut origin = None;
        for request in requests {
            let is_fork_of_it = |header: &RunHeader| {
                header.parent.as_ref().is_some_and(|recorded| match &start {
                    Ok((_, step)) => recorded.fingerprint == name.fingerprint && *step == header.start(),
                    Err(_) => parent.is_where(recorded),
                })
            };
            let Some(fork) = request.existing_runs().await?.into_iter().find(is_fork_of_it) else { continue };
            self.runs.sibling.get_or_insert_with(|| request.out.clone());
            if start.is_ok() {
                return Ok(());
            }
            let Some(own) = fork.parent else { continue };
            if !origin.get_or_insert_with(|| own.clone()).is_same_state_as(&own) {
                return Err(Error::Refused(format!(
                    "these runs began from different states of {}, which is no longer there to tell the right one; make it again",
                    parent.store
                )));
            }
        }
        if origin.is_some() { Ok(()) } else { Ok(start.map(drop)?) }
    }

    /// A model that is valid at no point most likely comes from a misspelt path, so nothing should be written.
    fn refuse_if_never_valid(&self, points: &[SweepPoint], sources: &Sources) -> Result<(), Error> {
        let mut first_error = None;
        for point in points {
            match self.model_at(point, sources.of(point)).and_then(|model| self.variant(model)) {
                Ok(_) => return Ok(()),
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        first_error.map_or(Ok(()), Err)
    }

    fn model_at(&self, point: &SweepPoint, source: &ModelSource) -> Result<Model, Error> {
        let with =
            |set: &[String]| source.clone().edited(&[&self.runs.set[..], set].concat(), self.runs.scale);
        let model = with(&point.set)?.model;
        // The model may be valid only with the values of its points.
        if self.runs.parent.is_some()
            && !point.set.is_empty()
            && let Ok(unswept) = with(&[])
            && let Some(difference) = model.other_initial_values(&unswept.model).unwrap_or_default().first()
        {
            return Err(Error::Refused(format!(
                "a fork begins with the state of its parent, so a swept initial value has no effect: {difference}; \
                 sweep the value of an entry of `assignments` at the time of the fork"
            )));
        }
        Ok(model)
    }

    fn variant(&self, model: Model) -> Result<Variant, Error> {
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
            RunEstimate::new(network.clone(), &layout, self.runs.duration_ms.unwrap_or_default(), None, None)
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

    /// What one run would ask for by itself.
    fn request_of(&self, point: &SweepPoint, seeds: Seeds) -> RunRequest {
        RunRequest {
            set: [&self.runs.set[..], &point.set].concat(),
            seed: Some(seeds.seed),
            trial: Some(seeds.trial),
            out: format!("{}/{}", self.runs.out, point.name_of_run(seeds)),
            ..self.runs.clone()
        }
    }

    fn run(&self, point: &SweepPoint, seeds: Seeds) -> SweepRun {
        SweepRun {
            name: point.name_of_run(seeds),
            parameters: point.parameters.clone(),
            seeds,
            request: RunRequest { overwrite: false, ..self.request_of(point, seeds) },
            variant: None,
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
