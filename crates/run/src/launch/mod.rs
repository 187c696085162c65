//! One machine's part in a run: check all that can be checked, start the ranks, and follow the protocol.

mod checked;
mod cluster;
mod git;
mod hint_socket;
mod keep;
mod launcher;
mod mpi_node;
mod provenance;
mod recompute;
mod resident;

use std::ffi::OsString;
use std::net::{IpAddr, Ipv4Addr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ranvier_epoch::{OPEN_END, Settings, Timeouts, Verdicts};
use ranvier_model::{Network, Step};
use ranvier_plan::Carrier;
use ranvier_request::{ResolvedRequest, RunRequest};
use ranvier_store::StoreError;

pub use self::checked::CheckedLaunch;
pub use self::cluster::ClusterOptions;
pub use self::keep::KeepRequest;
pub use self::launcher::Launcher;
pub use self::provenance::{ProvenanceWriter, resolve_caller};
pub(crate) use self::recompute::compute_last_state;
pub use self::recompute::{RecomputeLimits, recompute};
pub use self::resident::Resident;
use crate::Error;
use crate::control::TraceFile;
use crate::host::address;
use crate::local_ranks::MpiNode;
use crate::resources::{
    HandoverEstimate, LayoutRequest, Resources, end_step, kept_state_bytes, part_bytes, parts_in_flight,
    s3_bytes_per_s, state_bytes_each, window_for_state, window_length,
};

const _: () = assert!(ranvier_epoch::MOST_STEPS_AHEAD >= ranvier_exchange::LONGEST_LEAD);

/// How often a store that is away is asked again.
const RETRY: Duration = Duration::from_millis(500);

/// Everything that `ranvier run` is told.
#[derive(Clone, Debug)]
pub struct Launch {
    /// Which run is wanted. All else says how to compute it.
    pub request: RunRequest,
    /// The time between commits, which is rounded to the grid. By default windows follow the clock.
    pub window_ms: Option<f64>,
    /// The times whose state stays in the store.
    pub keep: KeepRequest,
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

impl Launch {
    /// Reads the model, and does all that can refuse the launch without a look at its store. If the request names a store that
    /// is away, this tells `on_wait` why, and waits.
    ///
    /// With a `node`, the ranks are those that an MPI launcher started there.
    pub async fn check(
        mut self,
        node: Option<MpiNode>,
        on_wait: impl FnOnce(StoreError),
    ) -> Result<CheckedLaunch, Error> {
        let ResolvedRequest { experiment, store, warnings, downloads } = self.resolve(on_wait).await?;
        let network = experiment.network.clone();
        node.iter().try_for_each(|node| mpi_node::shape(node, &mut self.layout, &mut self.cluster))?;
        let carrier = if node.is_some() { Carrier::Mpi } else { Carrier::Tcp };
        let mut settings = Settings { carrier, ..self.settings(&network)? };
        if carrier == Carrier::Mpi {
            // No node of an MPI job can be replaced, so nothing is gained by giving one up early.
            settings.timeouts = Timeouts::all(settings.timeouts.store);
        }
        let longest_window = settings.window.steps.unwrap_or(Step::MAX).min(settings.until);
        // Nobody knows how long a script will go on, and it is not refused for what that might take.
        let end =
            if settings.until == OPEN_END { experiment.change_at.unwrap_or(0) + 1 } else { settings.until };
        let resources = Resources::new(&network, &self.layout, longest_window, end)?;
        network.index_lists()?;
        settings.window = window_for_state(
            settings.window,
            &network,
            &resources.machine,
            self.layout.machines,
            (!store.is_directory()).then(|| s3_bytes_per_s(self.layout.machines)),
        );
        settings.state_bytes_each = Some(state_bytes_each(&network));
        settings.part_bytes = part_bytes(&resources.machine);
        settings.parts_in_flight = parts_in_flight(&resources.machine);
        settings.parts_while_loading = settings.parts_in_flight;
        settings.handover_memory =
            Some(Arc::new(HandoverEstimate { network: network.clone(), resources: resources.clone() }));
        if !self.is_alone() {
            settings.kept_state_bytes = kept_state_bytes(&resources.machine);
        }
        let addresses = node.as_ref().map_or_else(|| self.addresses(), |node| Ok(vec![node.ip]))?;
        if self.is_alone() {
            let plan = resources.first_plan(&network, &self.layout, None);
            resources.check_fit(&network, &plan).map_err(Error::Refused)?;
            settings.first_plan = Some(plan);
        } else if settings.outlives_a_loss() {
            resources.check_paging(&network, &self.layout).map_err(Error::Refused)?;
        }
        self.trace.as_deref().map(TraceFile::check).transpose().map_err(Error::Refused)?;
        Ok(CheckedLaunch {
            request: self,
            node,
            store,
            experiment,
            settings,
            resources,
            addresses,
            warnings,
            downloads,
        })
    }

    async fn resolve(&self, on_wait: impl FnOnce(StoreError)) -> Result<ResolvedRequest, Error> {
        let mut on_wait = Some(on_wait);
        loop {
            match self.request.resolve().await {
                Err(ranvier_request::Error::Store(error)) if error.is_transient() => {
                    on_wait.take().into_iter().for_each(|tell| tell(error.clone()));
                    tokio::time::sleep(RETRY).await;
                }
                resolved => return Ok(resolved?),
            }
        }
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
        let until = self.request.duration_ms.map_or(Ok(OPEN_END), |ms| end_step(network, ms))?;
        let defaults = Settings::new(until, window_length(network, self.window_ms, until == OPEN_END));
        Ok(Settings {
            keep: self.keep.schedule(network)?,
            machines,
            min_machines: min_machines.max(1),
            spare: self.cluster.spare,
            timeouts: self.cluster.timeout.map_or(defaults.timeouts, Timeouts::all),
            plan: self.layout.plan,
            replan: self.replan,
            killed_at: crate::host::time_left_of_job().map(|left| tokio::time::Instant::now() + left),
            max_rate_hz: network.rate_limit_hz,
            verdicts: if self.request.is_of_script { Verdicts::AtStretchEnds } else { Verdicts::AtAnyCommit },
            calmed_at: self.request.calmed_at,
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

#[cfg(test)]
mod tests {
    use std::time::{SystemTime, UNIX_EPOCH};
    use std::{env, process};

    use ranvier_model::Model;

    use super::*;

    /// A test cannot safely change its own environment, so this one calls itself in another process.
    #[test]
    fn a_launch_knows_when_slurm_will_end_its_job() {
        const NAME: &str = "launch::tests::a_launch_knows_when_slurm_will_end_its_job";
        const DAY: Duration = Duration::from_secs(86_400);
        if env::var_os("IS_CALLED_BY_ITSELF").is_none() {
            let end = (SystemTime::now() + 10 * DAY).duration_since(UNIX_EPOCH).unwrap().as_secs();
            let variables = [("SLURM_JOB_END_TIME", &*end.to_string()), ("IS_CALLED_BY_ITSELF", "1")];
            let mut itself = process::Command::new(env::current_exe().unwrap());
            let said = itself.args(["--exact", NAME]).envs(variables).output().unwrap().stdout;
            let said = String::from_utf8_lossy(&said);
            return assert!(said.contains("ok. 1 passed"), "{said}");
        }
        let model = Model::from_toml("populations = [{name = 'A', size = 1, model = 'iaf_psc_exp'}]");
        let launch = Launch {
            request: RunRequest::default(),
            window_ms: None,
            keep: KeepRequest::default(),
            layout: LayoutRequest::default(),
            replan: true,
            shared_memory: true,
            trace: None,
            cluster: ClusterOptions::default(),
            command: Vec::new(),
            launched: Instant::now(),
        };
        let killed_at = launch.settings(&model.unwrap().check().unwrap()).unwrap().killed_at.unwrap();
        assert!((9 * DAY..=10 * DAY).contains(&(killed_at - tokio::time::Instant::now())));
    }
}
