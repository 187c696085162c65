//! A launch that has passed its checks: it starts the ranks, and follows the protocol.

use std::cell::Cell;
use std::io;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt, TryFutureExt, stream};
use ranvier_engine::NUMERICS_VERSION;
use ranvier_epoch::{
    CostSoFar, Ending, Event, Experiment, Host, Interrupt, OPEN_END, Outcome, Settings, Timeouts, sign_off,
};
use ranvier_model::Network;
use ranvier_plan::Carrier;
use ranvier_store::{Downloads, Store};
use tokio::time::{Instant, timeout_at};

use super::hint_socket::UdpHintSocket;
use super::mpi_node::Absence;
use super::recompute::take_part;
use super::{Launch, Resident};
use crate::control::{Setup, ToController, TraceFile};
use crate::host::knock::Door;
use crate::host::load::ArtificialLoad;
use crate::host::{self, address};
use crate::local_ranks::{ListCopies, MpiNode, RankLaunch, RankProcesses};
use crate::resources::Resources;
use crate::results::forget_scripts;
use crate::{Error, check_may_retire};

/// What [`Launch::check`] gives. Nothing has been written yet.
pub struct CheckedLaunch {
    pub(super) request: Launch,
    pub(super) node: Option<MpiNode>,
    pub(super) store: Store,
    pub(super) experiment: Experiment,
    pub(super) settings: Settings,
    pub(super) resources: Resources,
    pub(super) addresses: Vec<IpAddr>,
    /// What the user is told once the launch runs.
    pub(super) warnings: Vec<String>,
    /// The network's connection lists can be read for as long as these are kept.
    pub(super) downloads: Downloads,
}

impl CheckedLaunch {
    /// The network that it simulates.
    pub fn network(&self) -> &Arc<Network> {
        &self.experiment.network
    }

    /// Runs until the end is committed or `interrupts` says to leave. No process is left when this returns, except the
    /// ranks of a `resident` machine that has finished.
    pub async fn run(
        mut self,
        resident: Option<Resident<'_>>,
        interrupts: impl Stream<Item = Interrupt>,
        mut on_event: impl FnMut(Event),
    ) -> Result<Outcome, Error> {
        let (store, mut former_ids) = (self.store.clone(), Vec::new());
        let (grace, mut stop_deadline) = (self.settings.grace, None);
        let mut interrupts =
            Box::pin(interrupts.inspect(|_| _ = stop_deadline.get_or_insert(Instant::now() + grace)));
        if self.settings.until == OPEN_END && resident.is_none() {
            return Err(Error::Refused("there is no duration; give the end time".into()));
        }
        resident.iter().for_each(|resident| resident.adjust(&mut self.settings, &store));
        let (launch, controller) =
            resident.as_ref().map_or((0, None), |it| (it.launch, Some(it.controller.clone())));
        let tell_controller = |message| drop(controller.as_ref().map(|controller| controller.send(message)));
        let mut on_event = |event| {
            match &event {
                Event::Opened(run) => tell_controller(ToController::Opened(launch, *run)),
                Event::Standing(standing) => tell_controller(ToController::Standing(standing.clone())),
                _ => {}
            }
            on_event(event);
        };
        let (setup, until) = (self.setup(launch), self.settings.until);
        let stays = resident.is_some() && self.settings.carrier == Carrier::Tcp;
        let request = self.request.clone();
        let mut own = (RankProcesses::default(), None);
        let (ranks, tested_store) =
            resident.map_or((&mut own.0, &mut own.1), |it| (it.ranks, it.tested_store));
        let mut outcome = self
            .join_until_the_end(ranks, setup, &mut interrupts, &mut on_event, &mut former_ids, stays)
            .await;
        // The records that are back may have changed the model.
        while let Err(Error::LogIsMended) = outcome {
            ranks.dismiss();
            let again = Box::pin(request.clone().check(None, drop)).await?;
            let setup = again.setup(launch);
            outcome = Box::pin(again.join_until_the_end(
                ranks,
                setup,
                &mut interrupts,
                &mut on_event,
                &mut former_ids,
                stays,
            ))
            .await;
        }
        drop(interrupts);
        if outcome.as_ref().is_ok_and(|outcome| outcome.cost.steps > 0) {
            *tested_store = Some(store.to_string());
        }
        match &outcome {
            Err(Error::Run(ranvier_epoch::Error::Overtaken)) => {
                tell_controller(ToController::Overtaken(launch))
            }
            Err(Error::Run(ranvier_epoch::Error::DeadEnd(it))) => {
                tell_controller(ToController::DeadEnd(launch, it.to_string()))
            }
            _ => {}
        }
        // Ranks that have not finished would go on computing.
        if !(stays && outcome.as_ref().is_ok_and(|outcome| outcome.ending == Ending::Finished)) {
            ranks.dismiss();
        }
        let deadline = stop_deadline.into_iter().fold(Instant::now() + Duration::from_secs(3), Ord::min);
        if !outcome.as_ref().is_ok_and(|outcome| outcome.ending == Ending::Aborted) {
            _ = timeout_at(deadline, store.write_copies()).await;
        }
        if let Ok(Outcome { ending: Ending::Finished, log, cost }) = &outcome {
            _ = timeout_at(deadline, store.note_latest_end(log, until)).await;
            // Whoever has taken the run further has taken it over from any script that was killed.
            if controller.is_none() && until >= log.committed() {
                _ = timeout_at(deadline, forget_scripts(&store, log.run(), cost.steps > 0)).await;
            }
        }
        for id in former_ids {
            let signing_off = async { sign_off(&store, store.run_id().await.ok()??, id).await.ok() };
            _ = timeout_at(deadline, signing_off).await;
        }
        outcome
    }

    /// Each time it is a new machine. The heartbeats of the former ones are still there, set aside.
    async fn join_until_the_end(
        self,
        ranks: &mut RankProcesses,
        mut setup: Setup,
        interrupts: impl Stream<Item = Interrupt>,
        mut on_event: impl FnMut(Event),
        former_ids: &mut Vec<u64>,
        is_resident: bool,
    ) -> Result<Outcome, Error> {
        let Self {
            request,
            node,
            store,
            experiment,
            settings,
            addresses,
            warnings,
            downloads: _downloads,
            ..
        } = self;
        warnings.into_iter().map(Event::Warning).for_each(&mut on_event);
        if experiment.overwrite {
            check_may_retire(&store).await?;
        }

        let settings = Settings { mpi_job: node.as_ref().map(|node| node.job), ..settings };
        let mut externals = node.map(|node| node.externals);
        let absence = Absence::new();
        let mut on_event = |event: Event| {
            absence.see(&event);
            on_event(event);
        };
        let interrupted = Cell::new(None);
        let (mut interrupts, mut tried) = (pin!(interrupts.inspect(|&it| interrupted.set(Some(it)))), 0);
        let cost_so_far = Cell::new(None::<CostSoFar>);
        loop {
            let trace =
                request.trace.as_deref().map(TraceFile::create).transpose().map_err(Error::Refused)?;
            // Under MPI the ranks have no address, so hints take the likeliest one.
            let hint_ip = if settings.carrier == Carrier::Mpi { request.addresses()?[0] } else { setup.ip };
            let host =
                request.host(&store, &setup.resources, hint_ip, settings.timeouts, &addresses[..tried])?;
            host.cost_so_far.set(cost_so_far.get());
            // A launch that joins again means the run that it has left, and makes no other if that is gone.
            let store = cost_so_far
                .get()
                .map_or_else(|| store.clone(), |it| store.clone().expecting(Some(it.run.into())));
            let lists = ListCopies::new(&store, &setup.network);
            let mut local_ranks =
                ranks.launch(RankLaunch { setup: setup.clone(), trace, lists }, externals.take())?;
            let taking_part = take_part(
                &store,
                &experiment,
                &settings,
                &host,
                &mut local_ranks,
                stream::iter(interrupted.get()).chain(&mut interrupts),
                &mut on_event,
            );
            let taking_part = taking_part.inspect_err(|error| {
                let joins_again = matches!(error, Error::Run(error) if error.asks_to_join_again());
                former_ids.extend(joins_again.then_some(host.process.id));
                cost_so_far.set(host.cost_so_far.get());
            });
            let door = Door { id: host.process.id, store: store.clone() };
            let shared = tokio::select! {
                never = door.attend(host.process.knock_address) => never,
                outcome = taking_part => match outcome {
                    Err(Error::Run(shared @ ranvier_epoch::Error::SharedAddress { .. })) => shared,
                    // It counts them as it opens the store again. Ranks under MPI cannot be started a second time.
                    Err(Error::Run(ranvier_epoch::Error::Uncounted { .. })) if settings.carrier == Carrier::Tcp => continue,
                    Err(Error::BeginAnew) if settings.carrier == Carrier::Tcp => continue,
                    // A script has said which past it means.
                    Err(Error::LogIsMended) if is_resident => continue,
                    outcome => return outcome,
                },
                error = absence.error(settings.timeouts.store), if settings.carrier == Carrier::Mpi => return Err(error),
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

    /// What the ranks are told when they start.
    fn setup(&self, launch: u64) -> Setup {
        let Self { request, store, experiment, settings, resources, addresses, .. } = self;
        Setup {
            launch,
            network: experiment.network.clone(),
            lists_folder: store.lists_folder(),
            seeds: experiment.seeds(),
            numerics: NUMERICS_VERSION,
            resources: resources.clone(),
            ip: addresses[0],
            ports: request.cluster.ports.clone(),
            shared_memory: request.shared_memory,
            timeout: settings.timeouts.store,
            restarts: 0,
            is_traced: request.trace.is_some(),
            command: request.command.clone(),
            slots: 0..request.layout.ranks,
        }
    }
}

impl Launch {
    fn host(
        &self,
        store: &Store,
        resources: &Resources,
        hint_ip: IpAddr,
        timeouts: Timeouts,
        shared_addresses: &[IpAddr],
    ) -> io::Result<Host<Option<UdpHintSocket>>> {
        let (mut secret, mut seed_of_keys) = ([0; 32], [0; 32]);
        getrandom::fill(&mut secret)?;
        getrandom::fill(&mut seed_of_keys)?;
        let mut process = host::this_process(getrandom::u64()?, store);
        process.network.shared_addresses = shared_addresses.to_vec();
        // A machine that finds no port for hints does without them.
        let door = Door { id: process.id, store: store.clone() };
        let load = ArtificialLoad::new(resources.machine.cores_used());
        let bind = || UdpHintSocket::bind(hint_ip, self.cluster.ports.clone(), timeouts, door, load).ok();
        let hint_socket = (!self.is_alone()).then(bind).flatten();
        process.hint_address = hint_socket.as_ref().and_then(UdpHintSocket::address);
        process.knock_address = self.is_alone().then(|| self.cluster.knock_address(process.id)).flatten();
        Ok(Host {
            hint_socket,
            process,
            capacity: resources.machine,
            launched: self.launched.into(),
            wall_clock: Box::new(host::unix_ms),
            secret,
            seed_of_keys,
            cost_so_far: None.into(),
        })
    }
}
