//! All that a launch asks for, as the command line, a script or a sweep says it.

use std::path::PathBuf;
use std::sync::Arc;

use ranvier_engine::NUMERICS_VERSION;
use ranvier_model::{Digest, Model, Seeds, Step};
use ranvier_store::{BatchJob, Downloads, GitState, LastInputs, RunHeader, RunId, Store, StoreError};
use serde::{Deserialize, Serialize};

use crate::experiment::{differences_after, stored_model};
use crate::source::step_at;
use crate::{
    Error, Experiment, Inherited, ModelSource, Parent, RunName, is_same_place, last_inputs_within, read_copy,
};

/// Which run a launch wants. How it is computed is not said here, since that changes no spike.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RunRequest {
    /// A model file, or a run.
    pub model: RunName,
    /// If the file is a sweep's copy of a model, the store that has its connection lists, unless their own files do.
    pub lists_in: Option<String>,
    /// `PATH=VALUE` overrides.
    pub set: Vec<String>,
    /// Multiplies the model's size, after the overrides.
    pub scale: Option<f64>,
    /// The default is the seed of the run that gives the model, or else of the one that is continued, or else 1.
    pub seed: Option<u64>,
    /// The default is the trial of the run that is continued, or else of the one that gives the model, or else 0.
    pub trial: Option<u32>,
    /// The run to start from.
    pub parent: Option<RunName>,
    /// The store of another fork, which may have begun with the same state of that run, or with an earlier one.
    pub sibling: Option<String>,
    /// The store: a directory or an `s3://` URL.
    pub out: String,
    /// The time through which the store's current run stays as it is. The model is for what comes after.
    pub change_at_ms: Option<f64>,
    /// The run that a script has taken to that time, as an [`ExpectedRun`](ranvier_store::ExpectedRun). The script's model
    /// has that run's own inputs already.
    pub run_id: Option<String>,
    /// Whether a `Simulation` asks. That gives the run all its inputs anew, and inherits none from an earlier script.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_of_script: bool,
    /// The step at which that script has last changed the model because one of its calls had passed the rate limit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub calmed_at: Option<ranvier_model::Step>,
    /// The end time, which is rounded up to the grid. Without one, the run has no end.
    pub duration_ms: Option<f64>,
    /// Whether it may end where it begins. Then a fork only holds its parent's state, as a reader of old weights needs it,
    /// and a run that `replaces` another only that one's steps through `change_at_ms`.
    pub may_be_empty: bool,
    /// Whether another run in the store may be retired.
    pub overwrite: bool,
    /// The only run that may be retired. A sweep names the one that was in the way, since its task may come much later.
    pub in_the_way: Option<RunId>,
    /// A run that a script has found not to be its own, although it has this model. It is retired if it is the current one.
    pub replaces: Option<RunId>,
    /// Replaces the run's note, unless that was written by hand.
    pub note: Option<String>,
    /// Who asks.
    pub caller: Caller,
}

/// What the user did to launch a run. The store records it, and no result depends on it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Caller {
    /// The command line, quoted for a shell.
    pub command: String,
    /// The script or the model file, whose git repository is recorded. A sweep gives `git` in its place.
    pub source: Option<PathBuf>,
    /// What the repository held when a sweep began.
    pub git: Option<GitState>,
    /// The job of Slurm in which a sweep was given. Without it, that of the launch is recorded.
    pub job: Option<BatchJob>,
}

/// A request whose model has been read and checked.
pub struct ResolvedRequest {
    /// The history that it asks for.
    pub experiment: Experiment,
    /// Its store. If the model is that of the run there, this handle means that very run.
    pub store: Store,
    /// For the user.
    pub warnings: Vec<String>,
    /// The network's connection lists can be read for as long as these are kept.
    pub downloads: Downloads,
}

impl RunRequest {
    /// Reads the model, and fills in the defaults.
    pub async fn resolve(&self) -> Result<ResolvedRequest, Error> {
        self.check_names().await?;
        let out = Store::open(&self.out)?;
        let (mut source, mut warnings) = self.source(&out).await?;
        let mut parent = self.parent()?;
        // The model and the state are of one run, even if another takes its place meanwhile.
        if let Some((parent, origin)) = parent.as_mut().zip(source.lists_in.as_ref())
            && source.is_run_in(&parent.store)
            && !parent.store.expects_a_run()
        {
            parent.store = origin.clone();
        }
        let last_model = self.take_last_model(&mut source, &out, &mut warnings).await?;
        let (inputs, inherited) = self.inherited_inputs(&source.model, parent.as_ref()).await?;
        source.model = source.model.with_inputs(&inputs);
        let (network, downloads) = source.network().await?;
        let seeds = self.seeds(&source, parent.as_ref()).await?;
        source.model.check_seed(seeds.seed)?;
        let change_at = self.change_at_ms.map(|ms| network.whole_steps("--change-at", ms)).transpose()?;
        if !self.may_be_empty
            && change_at.zip(self.duration_ms).is_some_and(|(step, ms)| step >= network.ceil_to_steps(ms))
        {
            return Err(Error::Refused(
                "--duration is an end time, so give a later one than --change-at".into(),
            ));
        }
        warnings.extend(source.model.ignored_keys().iter().map(ToString::to_string));
        if seeds.trial != 0 && !network.has_noise() {
            warnings.push(
                "the model has no drive, random source or noise, so all its trials are the same; \
                 add one of those, or change --seed for another network"
                    .into(),
            );
        }
        let is_own = source.is_run_in(&out);
        if !is_own && !parent.as_ref().is_some_and(|it| source.is_run_in(&it.store)) {
            warnings.extend(source.caveats());
        }
        let may_retire_own = self.overwrite && (change_at.is_some() || source.other_numerics.is_some());
        let own = source.lists_in.clone().filter(|_| is_own);
        let experiment = Experiment {
            parent,
            change_at,
            past: self.past(change_at, own.clone()).await?,
            takes_any_past: is_own && change_at.is_none(),
            may_be_empty: self.may_be_empty,
            overwrite: (self.overwrite
                && (self.in_the_way.is_none() || self.in_the_way == out.run_id().await?))
                || (self.replaces.is_some() && self.replaces == out.run_id().await?),
            unwanted: self.replaces,
            inherited,
            minds_last_inputs: !self.is_of_script,
            last_model,
            request: Some(Arc::new(self.clone())),
            ..Experiment::new(source.model, Arc::new(network), seeds, NUMERICS_VERSION)
        };
        let store = own.filter(|_| !may_retire_own).unwrap_or(out);
        let mut resolved = ResolvedRequest { experiment, store, warnings, downloads };
        self.add_last_inputs(&mut resolved, source.lists_in).await?;
        Ok(resolved)
    }

    /// Refuses a model or a parent whose name can mean two runs.
    pub async fn check_names(&self) -> Result<(), Error> {
        for name in self.parent.iter().chain([&self.model]) {
            name.check_is_clear().await?;
        }
        Ok(())
    }

    /// Where it takes the store's run past inputs that a script gave that after its last step, makes those a change. With
    /// `overwrite` it asks for exactly its model's run, unless that is the store's own.
    async fn add_last_inputs(
        &self,
        resolved: &mut ResolvedRequest,
        lists_in: Option<Store>,
    ) -> Result<(), Error> {
        let ResolvedRequest { experiment, store, warnings, downloads } = resolved;
        let is_own = experiment.takes_any_past;
        let Some(ms) = self.duration_ms.filter(|_| !self.is_of_script && (is_own || !self.overwrite)) else {
            return Ok(());
        };
        // Every machine of a launch comes here, and reading the log takes many more listings.
        if unless_unreadable(store.has_any_last_inputs().await)? == Some(false) {
            return Ok(());
        }
        let Some(log) = unless_unreadable(store.unlisted_summary().await)?.flatten() else { return Ok(()) };
        let mut steps = experiment.steps_without_inputs(&log, step_at(log.header(), ms));
        if let Some(ms) = self.model.at_ms.filter(|_| is_own) {
            steps.start = step_at(log.header(), ms);
        }
        for (end, last) in last_inputs_within(store, &log, steps).await? {
            let last = LastInputs { model: last.model.filter(|_| is_own), ..last };
            if last.is_empty() {
                continue;
            }
            match experiment.recognise(store, &log, end).await {
                _ if is_own && self.keeps_model(store).await? => {}
                Err(Error::Different(_)) => break,
                recognised => {
                    recognised?;
                    warnings.push(format!(
                        "this run keeps the variables, weights or spikes that a script gave it at {} ms; for one of the model alone, give \
                         --overwrite",
                        log.header().time_grid().ms(end)
                    ));
                }
            }
            // A launch that was killed may have logged that model already, with overrides of its own.
            experiment.last_model = last.model_digest();
            let is_logged = log.change().is_some_and(|it| {
                (it.step, it.last_model) == (log.committed(), experiment.last_model) && it.step == end
            });
            if !is_logged {
                warnings.extend(self.use_last_model(&mut experiment.model, &last, log.header(), end)?);
            }
            let model = experiment.model.clone().as_of(end)?.with_inputs(&last.inputs);
            let (source, network);
            source = ModelSource::of_file(model, lists_in.clone());
            (network, *downloads) = source.network().await?;
            (experiment.model, experiment.network) = (source.model, Arc::new(network));
            (experiment.change_at, experiment.past) = (Some(end), Some(store.fingerprint(&log, end).await?));
            (experiment.takes_any_past, experiment.overwrite) = (false, false);
            experiment.inherited = Inherited::Needless;
        }
        Ok(())
    }

    /// If the `source` is the run in `out` as it is at `change_at_ms`, gives it any model that a script has left that run with
    /// there. The result is the digest of that model.
    async fn take_last_model(
        &self,
        source: &mut ModelSource,
        out: &Store,
        warnings: &mut Vec<String>,
    ) -> Result<Option<Digest>, Error> {
        let is_of_that_time = |ms: &f64| source.is_run_in(out) && self.model.at_ms.is_none_or(|at| at == *ms);
        let Some(ms) = self.change_at_ms.filter(is_of_that_time) else { return Ok(None) };
        let log = out.existing_summary().await?;
        let step = step_at(log.header(), ms);
        let (_, last) = last_inputs_within(out, &log, step..step + 1).await?.pop().unwrap_or_default();
        warnings.extend(self.use_last_model(&mut source.model, &last, log.header(), step)?);
        Ok(last.model_digest())
    }

    /// Puts any model among the `last` inputs of a `run`, with our overrides, in the place of the `model` that has computed its
    /// step `end`. A script may have changed its model for its next run, so this gives a warning that names what differs.
    fn use_last_model(
        &self,
        model: &mut Model,
        last: &LastInputs,
        run: &RunHeader,
        end: Step,
    ) -> Result<Option<String>, Error> {
        let Some(tree) = last.model.clone() else { return Ok(None) };
        let left = ModelSource::of_file(Model::from_tree(tree)?, None).edited(&self.set, self.scale)?.model;
        let earlier = std::mem::replace(model, left).with_inputs(&last.inputs);
        let differences = differences_after(run, &earlier, model, end);
        Ok((!differences.is_empty()).then(|| {
            format!(
                "this run goes on with the changes that its script made after its last step, at {} ms: {}; to go on without \
                 them, give its model in the place of its store",
                run.time_grid().ms(end),
                differences.join("; ")
            )
        }))
    }

    /// Whether the overrides change no result of the store's own run, as with a new `rate_limit`.
    async fn keeps_model(&self, out: &Store) -> Result<bool, Error> {
        let own = Self { set: Vec::new(), scale: None, ..self.clone() }.own_source(out).await?;
        Ok(own.model.differences(&self.own_source(out).await?.model).is_empty())
    }

    /// The run to start from.
    pub fn parent(&self) -> Result<Option<Parent>, Error> {
        let Some(name) = &self.parent else { return Ok(None) };
        Ok(Some(Parent {
            sibling: self.sibling.as_deref().map(Store::open).transpose()?,
            ..Parent::named(name)?
        }))
    }

    /// The seed and the trial, where `source` has given the model.
    pub async fn seeds(&self, source: &ModelSource, parent: Option<&Parent>) -> Result<Seeds, Error> {
        if let (Some(seed), Some(trial)) = (self.seed, self.trial) {
            return Ok(Seeds { seed, trial });
        }
        let mut continued = None;
        if let Some(parent) = parent {
            continued = seeds_in(&parent.store).await?;
        }
        // A fork outlives its parent, and then only the fork knows.
        if continued.is_none() && (parent.is_some() || self.change_at_ms.is_some()) {
            continued = seeds_in(&Store::open(&self.out)?).await?;
        }
        // A run's model is that run's network, so it keeps its seed.
        let seed = self.seed.or(source.seeds.or(continued).map(|it| it.seed)).unwrap_or(1);
        let trial = self.trial.or(continued.or(source.seeds).map(|it| it.trial)).unwrap_or(0);
        Ok(Seeds { seed, trial })
    }

    /// The fingerprint through `change_at` of the run that a script goes on with, or whose `own` model is changed.
    async fn past(&self, change_at: Option<Step>, own: Option<Store>) -> Result<Option<Digest>, Error> {
        let name =
            RunName { location: self.out.clone().into(), run_id: self.run_id.clone(), ..RunName::default() };
        let store = if self.run_id.is_some() { Some(name.open()?) } else { own };
        let Some((step, store)) = change_at.zip(store) else { return Ok(None) };
        Ok(Some(store.fingerprint(&store.existing_summary().await?, step).await?))
    }

    /// The model with its overrides, and warnings about where it came from.
    async fn source(&self, out: &Store) -> Result<(ModelSource, Vec<String>), Error> {
        if let Some(store) = &self.lists_in {
            let copy = ModelSource::of_file(read_copy(&self.model.location)?, Some(Store::open(store)?));
            return Ok((copy.edited(&self.set, self.scale)?, Vec::new()));
        }
        if self.model.is_store() && is_same_place(&self.model.open()?, out) {
            return Ok((self.own_source(out).await?, Vec::new()));
        }
        let parent = self.parent.as_ref().map(|parent| parent.location.to_string_lossy());
        let stores = Vec::from_iter([self.out.as_str()].into_iter().chain(parent.as_deref()));
        let source = ModelSource::named(&self.model, &stores).await?;
        let copied = source.lists_in.as_ref().filter(|_| source.seeds.is_none());
        let copied = copied
            .map(|store| format!("a connection list of the model is gone, so the copy in {store} is used"));
        let (source, warning) =
            self.earlier_model(&source).await?.map_or((source, copied), |(it, why)| (it, Some(why)));
        Ok((source.edited(&self.set, self.scale)?, Vec::from_iter(warning)))
    }

    /// The model of the very run that is to go on, with the variables that were set between its stages.
    async fn own_source(&self, out: &Store) -> Result<ModelSource, Error> {
        let log = match out.unlisted_summary().await? {
            Some(log) if !self.overwrite => log,
            _ => out.existing_summary().await?,
        };
        let at_ms = self.model.at_ms.or(self.change_at_ms).or(self.duration_ms);
        let step = at_ms.map_or(Step::MAX, |ms| step_at(log.header(), ms));
        let change = out.model_in_force(&log, step).await?;
        let own = ModelSource::of_run(&out.of_run(log.run()), log.header(), change.as_ref())?;
        let edited = own.clone().edited(&self.set, self.scale)?;
        if self.overwrite && self.change_at_ms.is_none() {
            let Seeds { seed, trial } = log.header().seeds();
            let has_other_seeds =
                self.seed.is_some_and(|it| it != seed) || self.trial.is_some_and(|it| it != trial);
            let is_another_time =
                self.model.at_ms.is_some() && change != out.model_in_force(&log, Step::MAX).await?;
            if has_other_seeds || is_another_time || !own.model.differences(&edited.model).is_empty() {
                return Err(Error::Refused(format!(
                    "{out} cannot be overwritten by an edit of its own run, since the same command would then edit the \
                     new run again; give another --out, or the model's file"
                )));
            }
            if let Some(older) = &own.other_numerics
                && (log.change().is_some() || log.edits().is_some() || log.header().parent.is_some())
            {
                return Err(Error::Refused(format!(
                    "{older}; to compute it anew, repeat the launches that made it, with --overwrite"
                )));
            }
        }
        Ok(edited)
    }

    /// A bare `STORE` gives its `latest` model. But like a fork, a run that was made of an earlier one stays with that. Then
    /// this gives that model, without our overrides, and a warning.
    pub async fn earlier_model(&self, latest: &ModelSource) -> Result<Option<(ModelSource, String)>, Error> {
        let store =
            latest.lists_in.as_ref().filter(|_| self.model.at_ms.is_none() && latest.changed_at_ms.is_some());
        let Some(store) = store.filter(|_| self.change_at_ms.is_none()) else { return Ok(None) };
        let existing =
            Vec::from_iter(self.existing_runs().await?.iter().filter_map(|it| stored_model(it, None).ok()));
        let was_run = |source: &ModelSource| {
            let edited = source.clone().edited(&self.set, self.scale);
            edited.is_ok_and(|ours| existing.iter().any(|theirs| theirs.differences(&ours.model).is_empty()))
        };
        if existing.is_empty() || was_run(latest) {
            return Ok(None);
        }
        let history = store.model_history(&store.existing_summary().await?).await?;
        for change in history.changes().iter().rev() {
            let earlier = ModelSource::of_history(store, &history, change.step)?;
            if was_run(&earlier) {
                let [then_ms, now_ms] =
                    [change.step, history.committed()].map(|it| history.header().time_grid().ms(it));
                let warning = format!(
                    "this run has the model of {store}@{then_ms}, although that run has since been changed; for its latest \
                     model, name {store}@{now_ms}"
                );
                return Ok(Some((earlier, warning)));
            }
        }
        Ok(None)
    }

    /// The headers of the runs in the store that this request could resume, as far as they can be read. A removed run is none.
    pub async fn existing_runs(&self) -> Result<Vec<RunHeader>, StoreError> {
        let store = Store::open(&self.out)?;
        let Some(runs) = unless_unreadable(store.runs().await)? else { return Ok(Vec::new()) };
        let retired = runs.replaced().filter(|run| self.overwrite && run.is_whole()).map(|run| run.id);
        let mut headers = Vec::new();
        for run in runs.current.into_iter().chain(retired) {
            headers.extend(unless_unreadable(store.of_run(run).header().await)?.flatten());
        }
        Ok(headers)
    }
}

/// The seed and the trial of the run in a store, if there is one.
async fn seeds_in(store: &Store) -> Result<Option<Seeds>, StoreError> {
    Ok(unless_unreadable(store.header().await)?.flatten().map(|header| header.seeds()))
}

/// What is wrong with a store for good is left to the launch, which says it or retires that run.
fn unless_unreadable<T>(read: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
    match read {
        Err(error) if error.is_transient() => Err(error),
        read => Ok(read.ok()),
    }
}
