//! The real loop of one rank, with links that break where the test says.

use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use ranvier_engine::{Config, NUMERICS_VERSION};
use ranvier_epoch::{Assignment, Listeners, Origin, Schedule};
use ranvier_exchange::Exchange;
use ranvier_model::{Model, Step};
use ranvier_plan::Rank;
use ranvier_store::{Author, RunId, Share, ShareBuilder};

use super::RankThreads;
use super::catching_up::KnownSpikes;
use super::computation::Computation;
use super::context::Interruption;
use super::progress::{Arrival, LinkBroken, LinkDriver};
use super::stepper::{Role, Stepper};
use crate::control::Setup;
use crate::resources::{LayoutRequest, Resources};

const CARRIED: Step = 300;
const UNTIL: Step = 500;

const MODEL: &str = "
    [[populations]]
    name = 'A'
    size = 50
    model = 'iaf_psc_exp'
    poisson = [{ rate = 20000, weight = 30 }]
    record.count = { sum = 'spikes', bin = 7 }
    record.V_m = { neurons.step = 5, interval = 1 }";

/// Links without peers, which break at one of the calls on them.
struct BreakingLinks {
    calls: usize,
    breaking_call: usize,
}

impl LinkDriver for BreakingLinks {
    fn transmit(&mut self) -> Result<(), LinkBroken> {
        self.calls += 1;
        if self.calls == self.breaking_call { Err(LinkBroken(1)) } else { Ok(()) }
    }

    /// A rank without peers waits only when it has finished.
    fn receive(&mut self, wait: Duration) -> Result<Option<Arrival>, LinkBroken> {
        if wait.is_zero() { self.transmit().map(|()| None) } else { Err(LinkBroken(1)) }
    }

    fn take_round_trips(&mut self) -> Vec<(Rank, Duration)> {
        Vec::new()
    }
}

/// A rank that takes all steps from time 0, in an epoch that carries the output of the first of them.
fn lone_heir() -> (Setup, Assignment) {
    let (network, layout) = (Model::from_toml(MODEL).unwrap().check().unwrap(), LayoutRequest::default());
    let (resources, ranks) = (Resources::new(&network, &layout, UNTIL, UNTIL).unwrap(), 0..1);
    let assignment = Assignment {
        run: RunId::default(),
        past: Default::default(),
        epoch: 1,
        plan: resources.first_plan(&network, &layout, None),
        working: vec![ranks.clone()],
        ranks,
        addresses: Vec::new(),
        secret: [0; 32],
        start: 0,
        until: UNTIL,
        committed: 0,
        committed_in: None,
        carried: CARRIED,
        window: None,
        keep: Default::default(),
        schedule: Schedule { epoch: 1, limit: UNTIL, ..Schedule::default() },
        origin: Origin::Model,
        keeps_spikes: true,
        kept_epochs: 0,
        copies: Vec::new(),
    };
    let setup = Setup {
        launch: 0,
        network: Arc::new(network),
        lists_folder: None,
        seeds: 1.into(),
        numerics: NUMERICS_VERSION,
        resources,
        ip: Ipv4Addr::LOCALHOST.into(),
        ports: None,
        shared_memory: false,
        timeout: Duration::MAX,
        restarts: 0,
        is_traced: false,
        command: Vec::new(),
        slots: 0..1,
    };
    (setup, assignment)
}

/// Its share of the window, and how many calls it made on its links.
async fn share_despite(breaking_call: usize) -> (Share, usize) {
    let (setup, assignment) = lone_heir();
    let (network, listeners) = (setup.network.clone(), Listeners { ip: setup.ip, ports: Vec::new() });
    let (mut rank, context) = RankThreads::new(setup, listeners, Box::new(|| ())).unwrap();
    let (owned, config) = (assignment.plan.owned(&network, 0), Config::default());
    let engine = ranvier_engine::build(network.clone(), context.setup.seeds, &owned, &config, 0).unwrap();
    let windows = assignment.tracker(None);
    let mut computation =
        Computation::new(&context, &assignment, (engine, config), None, Vec::new(), windows, Instant::now());
    let mut exchange = Exchange::new(&network, assignment.plan.routes(&network, 0), 0);
    computation.begin_exchange(&context, &assignment, &mut exchange, KnownSpikes::Copies(Vec::new()));

    let (exchange, mut links) = (Mutex::new(exchange), BreakingLinks { calls: 0, breaking_call });
    while computation.windows.start() < UNTIL {
        let Err(interruption) =
            Stepper::new(&context, &mut computation, &exchange, &mut links, Role::default()).run();
        assert!(matches!(interruption, Interruption::LinkBroken(_)));
        // As the next recovery does.
        computation.flush(&context, false);
    }
    let mut builder = ShareBuilder::new(RunId::default(), Author::Epoch(1), 0, 0, u64::MAX);
    loop {
        let next = rank.pieces.next().await.unwrap();
        builder.push(next.piece);
        if next.phase_times.is_some() {
            return (builder.finish().0, links.calls);
        }
    }
}

#[tokio::test]
async fn no_carried_output_is_handed_over_again_whenever_a_link_breaks() {
    let (undisturbed, calls) = share_despite(usize::MAX).await;
    assert!(undisturbed.activity.spikes() > 0);
    for breaking_call in 1..=calls {
        let (share, _) = share_despite(breaking_call).await;
        assert_eq!(share.activity, undisturbed.activity, "at call {breaking_call}");
        assert!(share.spikes.iter().all(|part| part.first_step > CARRIED));
    }
}
