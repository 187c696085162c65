//! One machine's part in a run: check all that can be checked, start the ranks, and follow the protocol.

mod cluster;
mod git;
mod hint_socket;
mod launcher;
mod mpi_node;
mod provenance;
mod secret;

use std::ffi::OsString;
use std::io;
use std::net::{IpAddr, Ipv4Addr, TcpListener};
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use futures::Stream;
use ranvier_engine::NUMERICS_VERSION;
use ranvier_epoch::{
    Event, Experiment, Host, Interrupt, Outcome, Parent, Settings, Timeouts, WindowLength, take_part,
};
use ranvier_model::{Model, Network, Seeds, Step};
use ranvier_plan::Carrier;
use ranvier_store::Store;
use tokio::sync::watch;

pub use self::cluster::ClusterOptions;
use self::hint_socket::UdpHintSocket;
pub use self::launcher::Launcher;
use self::mpi_node::missing_nodes_error;
pub use self::provenance::{Invocation, ProvenanceWriter};
use crate::Error;
use crate::control::{Setup, TraceFile};
use crate::host::{self, address};
use crate::local_ranks::{MpiNode, RankProcesses};
use crate::resources::{LayoutRequest, Resources, end_step, kept_state_bytes, part_bytes};
use crate::results::clear_for;

/// Everything that `ranvier run` is told, except the model.
#[derive(Clone, Debug)]
pub struct Launch {
    /// The seed and the trial.
    pub seeds: Seeds,
    /// A directory or an `s3://` URL.
    pub store: String,
    /// Whether to remove the run that is in the store, in the place of resuming it.
    pub overwrite: bool,
    /// The store of a run whose last commit this one starts from.
    pub parent: Option<String>,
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

impl Launch {
    /// Runs `network`, which is `model` checked, until the end is committed or `interrupts` says to leave.
    /// No process is left when this returns, or when the future is dropped.
    ///
    /// With a `node`, the ranks are those that an MPI launcher started there.
    pub async fn run(
        mut self,
        node: Option<MpiNode>,
        model: Model,
        network: Arc<Network>,
        interrupts: impl Stream<Item = Interrupt>,
        mut on_event: impl FnMut(Event),
    ) -> Result<Outcome, Error> {
        node.iter().try_for_each(|node| mpi_node::shape(node, &mut self.layout, &mut self.cluster))?;
        let carrier = if node.is_some() { Carrier::Mpi } else { Carrier::Tcp };
        let mut settings = Settings { carrier, ..self.settings(&network)? };
        if carrier == Carrier::Mpi {
            // No node of an MPI job can be replaced, so nothing is gained by giving one up early.
            settings.timeouts = Timeouts::all(settings.timeouts.store);
        }
        let longest_window = settings.window.steps.unwrap_or(Step::MAX).min(settings.until);
        let resources = Resources::new(&network, &self.layout, longest_window)?;
        settings.part_bytes = part_bytes(&resources.machine);
        if !self.is_alone() {
            settings.kept_state_bytes = kept_state_bytes(&resources.machine);
        }
        let change_at = self.change_at_ms.map(|ms| network.whole_steps("--change-at", ms)).transpose()?;
        if change_at.is_some_and(|step| step >= settings.until) {
            return Err(Error::Refused(
                "--duration is an end time, so give a later one than --change-at".into(),
            ));
        }
        let store = Store::open(&self.store)?;
        let parent = self
            .parent
            .clone()
            .map(|location| Store::open(&location).map(|store| Parent { store, location }));
        let parent = parent.transpose()?;
        let addresses = node.as_ref().map_or_else(|| self.addresses(), |node| Ok(vec![node.ip]))?;
        if self.is_alone() {
            let plan = resources.first_plan(&network, &self.layout, None);
            resources.check_fit(&network, &plan).map_err(Error::Refused)?;
            settings.first_plan = Some(plan);
        }
        if self.overwrite {
            clear_for(&store, &network, parent.as_ref().map(|parent| &parent.store)).await?;
        }
        secret::renew_if_unreadable(&store).await?;

        let mut setup = Setup {
            network: network.clone(),
            lists_folder: store.lists_folder(),
            seeds: self.seeds,
            numerics: NUMERICS_VERSION,
            resources,
            ip: addresses[0],
            ports: self.cluster.ports.clone(),
            shared_memory: self.shared_memory,
            timeout: settings.timeouts.store,
            restarts: 0,
            is_traced: self.trace.is_some(),
            command: self.command.clone(),
            slots: 0..self.layout.ranks,
        };
        let mut externals = node.map(|node| node.externals);
        let Seeds { seed, trial } = self.seeds;
        let experiment =
            Experiment { model, network, seed, trial, numerics: NUMERICS_VERSION, parent, change_at };
        let (lacking, lack) = watch::channel(None);
        let mut on_event = |event: Event| {
            if matches!(event, Event::Waiting(_) | Event::Resumed) {
                lacking.send_replace(event.lack_of_machines().map(str::to_owned));
            }
            on_event(event);
        };
        let (mut interrupts, mut tried) = (pin!(interrupts), 0);
        loop {
            let trace = self.trace.as_deref().map(TraceFile::create).transpose().map_err(Error::Refused)?;
            // Under MPI the ranks have no address, so hints take the likeliest one.
            let hint_ip = if carrier == Carrier::Mpi { self.addresses()?[0] } else { setup.ip };
            let host = self.host(&setup.resources, hint_ip, settings.timeouts, &addresses[..tried])?;
            let mut local_ranks = RankProcesses::start(setup.clone(), externals.take(), trace)?;
            let taking_part = take_part(
                &store,
                &experiment,
                &settings,
                &host,
                &mut local_ranks,
                &mut interrupts,
                &mut on_event,
            );
            let shared = tokio::select! {
                outcome = taking_part => match outcome {
                    Err(shared @ ranvier_epoch::Error::SharedAddress { .. }) => shared,
                    outcome => return Ok(outcome?),
                },
                error = missing_nodes_error(lack.clone(), settings.timeouts.store), if carrier == Carrier::Mpi => return Err(error),
            };
            // The machine joins again as a new one, with its next address.
            tried += 1;
            setup.ip = *addresses.get(tried).ok_or_else(|| {
                Error::Refused(format!(
                    "{shared}; give each machine an --interface or --address that the others can reach. This one \
                     has {}",
                    address::interfaces()
                ))
            })?;
            on_event(Event::Warning(format!("{shared}; listening on {} instead", setup.ip)));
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
        if self.overwrite && !self.is_alone() {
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

    fn host(
        &self,
        resources: &Resources,
        hint_ip: IpAddr,
        timeouts: Timeouts,
        shared_addresses: &[IpAddr],
    ) -> io::Result<Host<Option<UdpHintSocket>>> {
        let mut secret = [0; 32];
        getrandom::fill(&mut secret)?;
        let mut process = host::this_process(getrandom::u64()?);
        process.network.shared_addresses = shared_addresses.to_vec();
        // A machine that finds no port for hints does without them.
        let bind = || UdpHintSocket::bind(hint_ip, self.cluster.ports.clone(), timeouts).ok();
        let hint_socket = (!self.is_alone()).then(bind).flatten();
        process.hint_address = hint_socket.as_ref().and_then(UdpHintSocket::address);
        Ok(Host {
            hint_socket,
            process,
            capacity: resources.machine,
            launched: self.launched.into(),
            wall_clock: Box::new(host::unix_ms),
            secret,
        })
    }
}
