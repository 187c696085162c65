//! One machine's part in a run: check all that can be checked, start the ranks, and follow the protocol.

mod checked;
mod cluster;
mod git;
mod hint_socket;
mod job;
mod job_note;
mod launcher;
mod mpi_node;
mod origin;
mod overwrite;
mod provenance;
mod requeueing;
mod secret;
mod stage;
mod visit;

use std::ffi::OsString;
use std::net::{IpAddr, Ipv4Addr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use ranvier_engine::NUMERICS_VERSION;
use ranvier_epoch::{Experiment, Parent, ParentPin, Settings, Timeouts, WindowLength};
use ranvier_model::{Digest, Network, Seeds, Step};
use ranvier_plan::Carrier;
use ranvier_store::{ExpectedRun, Store};

pub use self::checked::CheckedLaunch;
pub use self::cluster::ClusterOptions;
pub use self::job::this_job;
pub use self::launcher::Launcher;
pub use self::origin::{Intent, Origin, note_origins};
pub use self::overwrite::Overwrite;
pub use self::provenance::{Invocation, ProvenanceWriter};
pub use self::requeueing::{has_begun_with, models_meant, note_overwriting, put_model_back};
pub use self::stage::{Taken, note_stage, refuse_if_time_is_in_doubt, time_meant};
use crate::control::TraceFile;
use crate::host::address;
use crate::local_ranks::MpiNode;
use crate::resources::{HandoverEstimate, LayoutRequest, Resources, end_step, kept_state_bytes, part_bytes};
use crate::{Error, ModelSource};

/// Everything that `ranvier run` is told, except the model.
#[derive(Clone, Debug)]
pub struct Launch {
    /// The seed and the trial.
    pub seeds: Seeds,
    /// A directory or an `s3://` URL.
    pub store: String,
    /// The identity that the run in it has to have.
    pub run_id: Option<ExpectedRun>,
    /// Whether to remove the run that is in the store, in the place of resuming it.
    pub overwrite: Overwrite,
    /// What tells this launch from others of its script that overwrite in the store.
    pub wording: String,
    /// The store of a run whose last commit this one starts from.
    pub parent: Option<String>,
    /// The identity that this run has to have.
    pub parent_id: Option<ExpectedRun>,
    /// The time of that commit, if it must be a certain one.
    pub parent_time_ms: Option<f64>,
    /// The fingerprint that the parent must have.
    pub parent_fingerprint: Option<Digest>,
    /// The time from which the model replaces the one that the store has come that far with.
    pub change_at_ms: Option<f64>,
    /// The end time, which is rounded up to the grid.
    pub duration_ms: f64,
    /// The time between commits, which is rounded to the grid. By default windows follow the clock.
    pub window_ms: Option<f64>,
    /// The numbers of machines, ranks and threads, and the other choices that change no spike.
    pub layout: LayoutRequest,
    /// Whether measured costs may change the plan.
    pub replan: bool,
    /// Whether the ranks of this machine may exchange spikes through shared memory, and not only by the transport.
    pub shared_memory: bool,
    /// The directory in which to write a timeline of this machine's ranks.
    pub trace: Option<PathBuf>,
    /// The options for a run on several machines.
    pub cluster: ClusterOptions,
    /// A program and its first arguments, which reach [`work`](crate::work) when followed by
    /// [`WORKER_COMMAND`](crate::WORKER_COMMAND).
    pub command: Vec<OsString>,
    /// When the command was started. Reported times count from here.
    pub launched: Instant,
}

/// For a launch that is about to replace the run in `store`.
async fn refuse_if_origin_is_in_doubt(
    store: &Store,
    experiment: &Experiment,
    model_from: Option<Store>,
) -> Result<(), Error> {
    if let Some(origin) = model_from {
        refuse_if_time_is_in_doubt(&origin, Taken::Model, store).await?;
    }
    if let Some(parent) = &experiment.parent {
        refuse_if_time_is_in_doubt(&parent.store, Taken::State, store).await?;
    }
    Ok(())
}

impl Launch {
    /// Does all that can refuse a run of `network`, which is the model of `source` checked. It deletes nothing.
    ///
    /// With a `node`, the ranks are those that an MPI launcher started there.
    pub async fn check(
        mut self,
        node: Option<MpiNode>,
        source: ModelSource,
        network: Arc<Network>,
    ) -> Result<CheckedLaunch, Error> {
        node.iter().try_for_each(|node| mpi_node::shape(node, &mut self.layout, &mut self.cluster))?;
        let carrier = if node.is_some() { Carrier::Mpi } else { Carrier::Tcp };
        let mut settings = Settings { carrier, ..self.settings(&network)? };
        if carrier == Carrier::Mpi {
            // No node of an MPI job can be replaced, so nothing is gained by giving one up early.
            settings.timeouts = Timeouts::all(settings.timeouts.store);
        }
        let longest_window = settings.window.steps.unwrap_or(Step::MAX).min(settings.until);
        let resources = Resources::new(&network, &self.layout, longest_window, settings.until)?;
        network.index_lists()?;
        settings.part_bytes = part_bytes(&resources.machine);
        settings.handover_memory =
            Some(Arc::new(HandoverEstimate { network: network.clone(), resources: resources.clone() }));
        if !self.is_alone() {
            settings.kept_state_bytes = kept_state_bytes(&resources.machine);
        }
        let store = match self.overwrite {
            Overwrite::Never => source.open_to_continue(&self.store, self.run_id)?,
            _ => Store::open(&self.store)?,
        };
        let relies_on_store = source.relies_on(&store);
        let own_model = source.as_read_from(&store).map(|model| (self.wording.clone(), model));
        let (model_from, model_origin) = (source.run_store(), Origin::of_model(&source));
        let experiment = self.experiment(&store, source, network.clone(), settings.until)?;
        let addresses = node.as_ref().map_or_else(|| self.addresses(), |node| Ok(vec![node.ip]))?;
        if self.is_alone() {
            let plan = resources.first_plan(&network, &self.layout, None);
            resources.check_fit(&network, &plan).map_err(Error::Refused)?;
            settings.first_plan = Some(plan);
        } else if self.overwrite == Overwrite::ByCaller && !self.cluster.spare {
            self.check_fit_of_all(&resources, &network)?;
        }
        if self.overwrite != Overwrite::Never && carrier == Carrier::Tcp {
            self.check_ports_are_free(addresses[0])?;
        }
        self.trace.as_deref().map(TraceFile::check).transpose().map_err(Error::Refused)?;

        let replaces = self.overwrite.check(&store, &experiment, settings.until).await?;
        if replaces {
            refuse_if_origin_is_in_doubt(&store, &experiment, model_from).await?;
        }
        if self.overwrite == Overwrite::Always {
            self.note_origins(&store, &experiment, model_origin, replaces).await?;
        }
        let checked = CheckedLaunch {
            request: self,
            node,
            store,
            experiment,
            settings,
            resources,
            addresses,
            replaces,
            relies_on_store,
            own_model,
            warnings: Vec::new(),
        };
        if replaces || checked.request.overwrite == Overwrite::ByCaller {
            checked.check_ranks_start().await?;
        }
        Ok(checked)
    }

    /// Does only what `--overwrite` does to the store, for launches elsewhere that have passed their checks. Gives warnings
    /// for the user.
    pub async fn clear_store(self, source: ModelSource, network: Arc<Network>) -> Result<Vec<String>, Error> {
        let (store, until) = (Store::open(&self.store)?, end_step(&network, self.duration_ms)?);
        let relies_on_store = source.relies_on(&store);
        let own_model = source.as_read_from(&store).map(|model| (self.wording.clone(), model));
        let (model_from, model_origin) = (source.run_store(), Origin::of_model(&source));
        let experiment = self.experiment(&store, source, network, until)?;
        let resumes = requeueing::resumes(&store, &experiment, until).await?;
        if !resumes {
            refuse_if_origin_is_in_doubt(&store, &experiment, model_from).await?;
        }
        self.note_origins(&store, &experiment, model_origin, !resumes).await?;
        requeueing::note_overwriting_of(&store, !resumes, own_model.clone()).await?;
        if resumes {
            return Ok(Vec::new());
        }
        let warnings = self.overwrite.make_room(&store, &experiment, until, relies_on_store).await?;
        // Those launches read the model from the store again, and a requeued job may mean an earlier one than was kept.
        if let Some((_, model)) = own_model.filter(|(_, it)| it.run().is_none()) {
            store.keep_only_model(&model).await?;
        }
        Ok(warnings)
    }

    /// For a launch that `replaces` whatever is in `store`, or else resumes it.
    async fn note_origins(
        &self,
        store: &Store,
        experiment: &Experiment,
        of_model: Option<Origin>,
        replaces: bool,
    ) -> Result<(), Error> {
        if this_job().is_none() {
            return Ok(());
        }
        let mut origins = Vec::from_iter(of_model);
        if let Some(parent) = &experiment.parent {
            origins.extend(Origin::of_parent(parent).await?);
        }
        let intent = match replaces {
            false => Intent::Resume,
            true if store.run_id().await?.is_some() => Intent::Replace(store),
            true => Intent::Create,
        };
        note_origins(store, &self.wording, origins, intent).await
    }

    fn experiment(
        &self,
        store: &Store,
        source: ModelSource,
        network: Arc<Network>,
        until: Step,
    ) -> Result<Experiment, Error> {
        let change_at = self.change_at_ms.map(|ms| network.whole_steps("--change-at", ms)).transpose()?;
        if change_at.is_some_and(|step| step >= until) {
            return Err(Error::Refused(
                "--duration is an end time, so give a later one than --change-at".into(),
            ));
        }
        let step = self.parent_time_ms.map(|ms| network.whole_steps("--from-time", ms)).transpose()?;
        let open = |location: String| {
            let store = source.open_to_continue(&location, self.parent_id)?;
            let pin =
                ParentPin { step, fingerprint: self.parent_fingerprint, changes: source.changes_of(&store) };
            Ok::<_, Error>(Parent { store, location, pin })
        };
        let parent = self.parent.clone().map(open).transpose()?;
        let Seeds { seed, trial } = self.seeds;
        let takes_any_past = source.is_run_in(store) && self.overwrite == Overwrite::Never;
        let (model, numerics) = (source.model, NUMERICS_VERSION);
        Ok(Experiment { model, network, seed, trial, numerics, parent, change_at, takes_any_past })
    }

    /// The leader finds this out only in the new run. Before the machines have met, all are taken to be like this one.
    fn check_fit_of_all(&self, resources: &Resources, network: &Network) -> Result<(), Error> {
        resources.check_fit(network, &resources.first_plan(network, &self.layout, None)).map_err(|lack| {
            Error::Refused(format!(
                "{lack}. If other machines have more memory than this one, first give the command `ranvier remove {}`",
                self.store
            ))
        })
    }

    /// The ranks would find this out only once the old run is gone.
    fn check_ports_are_free(&self, ip: IpAddr) -> Result<(), Error> {
        let (Some(ports), ranks) = (&self.cluster.ports, self.layout.ranks as usize) else { return Ok(()) };
        let free = ports.clone().filter(|&port| TcpListener::bind((ip, port)).is_ok()).take(ranks).count();
        if free < ranks {
            return Err(Error::Refused(format!(
                "{free} of the --ports are free on {ip}, and each rank needs one; give others"
            )));
        }
        Ok(())
    }

    fn is_alone(&self) -> bool {
        self.layout.machines == 1 && !self.cluster.spare
    }

    fn settings(&self, network: &Network) -> Result<Settings, Error> {
        let (machines, min_machines) = (self.layout.machines as usize, self.cluster.min_machines as usize);
        if min_machines > machines {
            let fix = "lower the one or raise the other";
            return Err(Error::Refused(format!(
                "--min-machines {min_machines} exceeds --machines {machines}; {fix}"
            )));
        }
        if matches!(self.overwrite, Overwrite::Always | Overwrite::Only { .. }) && !self.is_alone() {
            return Err(Error::Refused(format!(
                "with --overwrite each machine would remove what the others have begun; give the command `ranvier \
                 remove {}` once, before they start",
                self.store
            )));
        }
        let window = WindowLength::new(network, self.window_ms);
        let defaults = Settings::new(end_step(network, self.duration_ms)?, window);
        Ok(Settings {
            machines,
            min_machines: min_machines.max(1),
            spare: self.cluster.spare,
            timeouts: self.cluster.timeout.map_or(defaults.timeouts, Timeouts::all),
            plan: self.layout.plan,
            replan: self.replan,
            max_rate_hz: network.rate_limit_hz,
            ..defaults
        })
    }

    /// Where the ranks may listen, in the order in which to try. There is at least one.
    fn addresses(&self) -> Result<Vec<IpAddr>, Error> {
        let ClusterOptions { interface, address, ports, .. } = &self.cluster;
        if let Some(ports) = ports.as_ref().filter(|ports| ports.len() < self.layout.ranks as usize) {
            let (ports, ranks) = (ports.len(), self.layout.ranks);
            return Err(Error::Refused(format!(
                "--ports has {ports} ports for {ranks} ranks; give one for each"
            )));
        }
        let mut addresses = match (address, interface) {
            _ if self.is_alone() => vec![Ipv4Addr::LOCALHOST.into()],
            (Some(address), _) => vec![*address],
            (None, Some(interface)) => vec![address::of_interface(interface)?],
            (None, None) => address::candidates(),
        };
        let first = addresses[0];
        addresses.retain(|&ip| !ip.is_unspecified() && TcpListener::bind((ip, 0)).is_ok());
        if addresses.is_empty() {
            return Err(Error::Refused(format!(
                "cannot listen on {first}; give an --address of this machine"
            )));
        }
        Ok(addresses)
    }
}
