//! A launch that has passed its checks: it starts the ranks, and follows the protocol.

use std::io;
use std::net::IpAddr;
use std::pin::pin;

use futures::Stream;
use ranvier_engine::NUMERICS_VERSION;
use ranvier_epoch::{Ending, Event, Experiment, Host, Interrupt, Outcome, Settings, Timeouts, take_part};
use ranvier_plan::Carrier;
use ranvier_store::Store;
use tokio::sync::watch;

use super::hint_socket::UdpHintSocket;
use super::mpi_node::missing_nodes_error;
use super::{Launch, secret};
use crate::Error;
use crate::control::{Setup, TraceFile};
use crate::host::{self, address};
use crate::local_ranks::{MpiNode, RankProcesses};
use crate::resources::Resources;
use crate::results::clear_for;

/// What [`Launch::check`] gives. Only this removes a run to make room for another.
pub struct CheckedLaunch {
    pub(super) request: Launch,
    pub(super) node: Option<MpiNode>,
    pub(super) store: Store,
    pub(super) experiment: Experiment,
    pub(super) settings: Settings,
    pub(super) resources: Resources,
    pub(super) addresses: Vec<IpAddr>,
    /// Whether the run in the store is to be removed.
    pub(super) replaces: bool,
    /// Whether the model, or a connection list whose file is gone, comes from the store.
    pub(super) relies_on_store: bool,
}

impl CheckedLaunch {
    /// Removes the run that is to be overwritten, if there is one. This comes before [`CheckedLaunch::run`].
    pub async fn clear_store(&self) -> Result<(), Error> {
        if !self.replaces {
            return Ok(());
        }
        clear_for(&self.store, &self.experiment.network, self.relies_on_store).await
    }

    /// Runs until the end is committed or `interrupts` says to leave. No process is left when this returns, or when the
    /// future is dropped.
    pub async fn run(
        self,
        interrupts: impl Stream<Item = Interrupt>,
        mut on_event: impl FnMut(Event),
    ) -> Result<Outcome, Error> {
        let Self {
            request, node, store, experiment, settings, resources, addresses, relies_on_store, ..
        } = self;
        secret::renew_if_unfit(&store).await?;

        let mut setup = Setup {
            network: experiment.network.clone(),
            lists_folder: store.lists_folder(),
            seeds: request.seeds,
            numerics: NUMERICS_VERSION,
            resources,
            ip: addresses[0],
            ports: request.cluster.ports.clone(),
            shared_memory: request.shared_memory,
            timeout: settings.timeouts.store,
            restarts: 0,
            is_traced: request.trace.is_some(),
            command: request.command.clone(),
            slots: 0..request.layout.ranks,
        };
        let mut externals = node.map(|node| node.externals);
        let (lacking, lack) = watch::channel(None);
        let mut on_event = |event: Event| {
            if matches!(event, Event::Waiting(_) | Event::Resumed) {
                lacking.send_replace(event.lack_of_machines().map(str::to_owned));
            }
            on_event(event);
        };
        let (mut interrupts, mut tried) = (pin!(interrupts), 0);
        loop {
            let trace =
                request.trace.as_deref().map(TraceFile::create).transpose().map_err(Error::Refused)?;
            // Under MPI the ranks have no address, so hints take the likeliest one.
            let hint_ip = if settings.carrier == Carrier::Mpi { request.addresses()?[0] } else { setup.ip };
            let host = request.host(&setup.resources, hint_ip, settings.timeouts, &addresses[..tried])?;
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
                    Ok(outcome) if relies_on_store && outcome.ending == Ending::Finished => {
                        // The log has the model now, and a copy that stays does no harm.
                        _ = store.forget_model_kept_for(outcome.log.run()).await;
                        return Ok(outcome);
                    }
                    outcome => return Ok(outcome?),
                },
                error = missing_nodes_error(lack.clone(), settings.timeouts.store), if settings.carrier == Carrier::Mpi => return Err(error),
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
}

impl Launch {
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
