//! Any plan for any wiring owns each neuron once, and brings each needed spike once and in time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use ranvier_engine::{Config, footprint, synapses};
use ranvier_model::{Network, Projection, Step, Synapse};
use ranvier_plan::{
    Balancer, Carrier, Costs, ExchangeMode, Inbound, Machine, Measured, Options, Pattern, Placement, Plan,
    Rank, Routes, Transfer, Unlimited,
};
use serde_json::json;

use crate::fixtures::{checked, example, machines, ring, wired};

/// The spikes of one population's neurons on one rank.
type Origin = (Rank, usize);

/// Every rank's routes, joined up.
struct Dataflow {
    routes: Vec<Routes>,
    populations: Vec<BTreeSet<usize>>,
    /// For each rank's inbound channels, the index of the sender's outbound one.
    feeds: Vec<Vec<usize>>,
}

impl Dataflow {
    fn new(network: &Network, plan: &Plan) -> Self {
        let routes: Vec<Routes> = (0..plan.ranks()).map(|rank| plan.routes(network, rank)).collect();
        let mut sent = BTreeMap::new();
        for (from, routes) in (0..).zip(&routes) {
            for (index, channel) in routes.outbound.iter().enumerate() {
                assert_ne!(channel.to, from);
                assert!(channel.own || !channel.merges.is_empty());
                assert!(sent.insert((from, channel.to, channel.channel), index).is_none());
            }
        }
        let feeds = (0..).zip(&routes).map(|(to, routes)| {
            let ends = routes.inbound.iter().map(|channel| (channel.from, to, channel.channel));
            ends.map(|ends| sent.remove(&ends).expect("the sender knows the channel")).collect()
        });
        let feeds = feeds.collect();
        assert!(sent.is_empty(), "nobody listens to {sent:?}");
        let owned =
            |rank| plan.owned(network, rank).iter().map(|it| network.population_of(it.start)).collect();
        Self { routes, feeds, populations: (0..plan.ranks()).map(owned).collect() }
    }

    /// What an inbound channel carries, once for each copy. A cycle of merges would overflow the stack.
    fn carried(&self, rank: usize, inbound: usize) -> Vec<Origin> {
        let from = self.routes[rank].inbound[inbound].from;
        let channel = &self.routes[from as usize].outbound[self.feeds[rank][inbound]];
        assert_eq!(channel.populations, self.routes[rank].inbound[inbound].carries);
        assert_eq!(channel.neurons, self.routes[rank].inbound[inbound].neurons);
        let own = self.populations[from as usize].iter().filter(|_| channel.own).map(|&it| (from, it));
        let merged = channel.merges.iter().flat_map(|&inbound| self.carried(from as usize, inbound));
        own.chain(merged).filter(|&(_, population)| channel.populations.contains(population)).collect()
    }

    fn assert_brings_what_is_needed_once(&self, network: &Network) {
        let projections = network.projections.iter().filter(|it| network.expected_synapses(it) > 0.0);
        let edges: Vec<_> =
            projections.map(|it| (it.source, it.target, network.lookahead_steps(it))).collect();
        for (rank, routes) in self.routes.iter().enumerate() {
            assert!(!self.populations[rank].is_empty() || routes.peers().is_empty());
            let mut needed = BTreeMap::new();
            for &(source, _, lookahead) in edges.iter().filter(|it| self.populations[rank].contains(&it.1)) {
                let owners = (0..self.routes.len()).filter(|&it| self.populations[it].contains(&source));
                for owner in owners.filter(|&owner| owner != rank) {
                    let least = needed.entry((owner as Rank, source)).or_insert(lookahead);
                    *least = lookahead.min(*least);
                }
            }
            for (index, channel) in routes.inbound.iter().enumerate() {
                for origin in self.carried(rank, index).iter().filter(|it| channel.take.contains(it.1)) {
                    let allowed = needed.remove(origin).expect("it is needed, and comes only once");
                    assert!(channel.lookahead.is_some_and(|lookahead| lookahead <= allowed + channel.slack));
                }
            }
            // The engine's tests show that what is too far away to be heard has no effect.
            needed.retain(|&(_, source), _| {
                let reaches = |it: &Projection| {
                    it.source == source
                        && self.populations[rank].contains(&it.target)
                        && it.rule.spatial().is_none()
                        && network.expected_synapses(it) > 0.0
                };
                network.projections.iter().any(reaches)
            });
            assert!(needed.is_empty(), "rank {rank} never hears {needed:?}");
        }
    }

    /// Runs with the laziest channels allowed, which tell only of whole periods.
    fn assert_reaches(&self, start: Step, end: Step) {
        let mut steps = vec![start; self.routes.len()];
        let mut sent: Vec<_> = self.routes.iter().map(|routes| vec![start; routes.outbound.len()]).collect();
        let mut moved = true;
        while std::mem::take(&mut moved) {
            for (rank, routes) in self.routes.iter().enumerate() {
                let feeds = routes.inbound.iter().zip(&self.feeds[rank]);
                let heard: Vec<Step> =
                    feeds.map(|(channel, &feed)| sent[channel.from as usize][feed]).collect();
                let limits =
                    routes.inbound.iter().zip(&heard).filter_map(|(it, heard)| Some(heard + it.lookahead?));
                steps[rank] = limits.fold(end, Step::min);
                for (channel, sent) in routes.outbound.iter().zip(&mut sent[rank]) {
                    let merged = channel.merges.iter().map(|&inbound| heard[inbound]);
                    let progress = merged.chain(channel.own.then_some(steps[rank])).min().unwrap();
                    let whole = progress - progress % channel.period;
                    moved |= whole > *sent;
                    *sent = whole.max(*sent);
                }
            }
        }
        assert!(steps.iter().all(|&step| step == end), "stuck at {steps:?}");
    }

    fn messages_per_step(&self) -> f64 {
        self.routes.iter().flat_map(|routes| &routes.outbound).map(|it| 1.0 / f64::from(it.period)).sum()
    }
}

fn assert_sound(network: &Network, plan: &Plan, start: Step) -> Dataflow {
    let mut owned: Vec<_> = (0..plan.ranks()).flat_map(|rank| plan.owned(network, rank)).collect();
    owned.sort_by_key(|neurons| neurons.start);
    let end = owned.iter().try_fold(0, |end, it| (it.start == end && !it.is_empty()).then_some(it.end));
    assert_eq!(end, Some(network.neuron_count()), "no partition: {owned:?}");

    let dataflow = Dataflow::new(network, plan);
    dataflow.assert_brings_what_is_needed_once(network);
    dataflow.assert_reaches(start, start + 150);
    dataflow
}

/// What a rank is sent was its sender's, and together with what it keeps, that is exactly what it is to own.
fn assert_transfers_lead_to(network: &Network, old: &Plan, new: &Plan, places: &[Option<usize>]) {
    let mut had = BTreeMap::<Option<Rank>, Vec<_>>::new();
    for (machine, place) in places.iter().enumerate() {
        let mut new_ranks = place.map_or(0..0, |place| new.ranks_of(place));
        old.ranks_of(machine)
            .for_each(|rank| had.entry(new_ranks.next()).or_default().extend(old.owned(network, rank)));
    }
    let common = |a: &[Range<u32>], b: &[Range<u32>]| -> usize {
        a.iter().flat_map(|a| b.iter().map(|b| (a.start.max(b.start)..a.end.min(b.end)).len())).sum()
    };
    let transfers = new.transfers(network, old, places);
    for rank in 0..new.ranks() {
        let owned = new.owned(network, rank);
        let mut count = had.get(&Some(rank)).map_or(0, |had| common(had, &owned));
        for Transfer { from, neurons, .. } in transfers.iter().filter(|transfer| transfer.to == rank) {
            let sent = common(neurons, neurons);
            assert!(
                *from != Some(rank) && common(neurons, &had[from]) == sent && common(neurons, &owned) == sent
            );
            count += sent;
        }
        assert_eq!(count, common(&owned, &owned));
    }
}

/// Short delays are likelier among neighbours, so that groups form.
fn any_network() -> impl Strategy<Value = Network> {
    let sizes = vec(prop_oneof![1..4u32, 1..300u32, 1..300_000u32], 1..40);
    let far = (0..40usize, 0..40usize, 0..2000u32, 0..40u32);
    let near = (0..40usize, 0..2usize, 0..5000u32, 1..4u32);
    let neuron = select(vec!["iaf_psc_exp", "iaf_psc_delta"]);
    (neuron, sizes, vec(near, 0..50), vec(far, 0..400), 1..20u32).prop_map(
        |(neuron, sizes, near, far, gap)| {
            let near =
                near.into_iter().map(|(source, side, inputs, delay)| (source, source ^ side, inputs, delay));
            let far =
                far.into_iter().map(|(source, target, inputs, delay)| (source, target, inputs, gap + delay));
            let wrapped = near.chain(far).map(|it| (it.0 % sizes.len(), it.1 % sizes.len(), it.2, it.3));
            wired(neuron, &sizes, &wrapped.collect::<Vec<_>>())
        },
    )
}

fn any_machines() -> impl Strategy<Value = Vec<Machine>> {
    let machine = |ranks| {
        (1..ranks, 1..4u32, 1..9u32, 0.3..2.0).prop_map(|(ranks, threads, cores, speed)| Machine {
            speed,
            ..machines(1, ranks, threads, cores)[0]
        })
    };
    prop_oneof![vec(machine(80u32), 1), vec(machine(14), 1..6), vec(machine(3), 1..50)]
}

fn any_options() -> impl Strategy<Value = Options> {
    (
        select(vec![ExchangeMode::Auto, ExchangeMode::Direct, ExchangeMode::Group, ExchangeMode::Group]),
        select(vec![Placement::Auto, Placement::Area, Placement::Area, Placement::Interleaved]),
        select(vec![Pattern::Auto, Pattern::Hub, Pattern::Mesh]),
    )
        .prop_map(|(exchange, placement, pattern)| Options { exchange, placement, pattern })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(400))]

    #[test]
    fn every_plan_is_sound(
        network in any_network(),
        machines in any_machines(),
        options in any_options(),
        rates_hz in vec(prop_oneof![Just(0.0), 0.0..10.0, 0.0..500.0], 40),
        latency_s in select(vec![1e-6, 1e-4, 1e-3]),
        start in 0..100u32,
    ) {
        let costs = Costs { latency_s, ..Costs::at_rates(rates_hz[..network.populations.len()].to_vec()) };
        let plan = Plan::new(&network, &machines, &costs, &options);
        let counted = assert_sound(&network, &plan, start).messages_per_step();

        let summary = plan.summary(&network);
        if summary.choices.exchange == ExchangeMode::Group || plan.ranks() <= 48 {
            prop_assert!((summary.messages_per_step - counted).abs() < 1e-6);
        }
        prop_assert!(options.exchange == ExchangeMode::Auto || options.exchange == summary.choices.exchange);
        prop_assert!(options.placement == Placement::Auto || options.placement == summary.choices.placement);
        prop_assert_eq!(&postcard::from_bytes::<Plan>(&postcard::to_stdvec(&plan)?)?, &plan);
        prop_assert_eq!(&serde_json::from_str::<Plan>(&serde_json::to_string(&plan)?)?, &plan);
    }

    /// Machines leave and join, and the rates change, so that ranks come to own scattered pieces.
    #[test]
    fn so_is_every_refinement_and_its_transfers_lead_there(
        network in any_network(),
        pool in any_machines(),
        options in any_options(),
        rounds in vec((vec(any::<bool>(), 50), vec(0..2000u64, 40)), 1..4),
    ) {
        let mut balancer = Balancer::new(&network, options, Carrier::Mpi);
        let (mut present, mut plan): (Vec<usize>, Option<Plan>) = (Vec::new(), None);
        for (is_present, spikes) in rounds {
            let next: Vec<_> = (0..pool.len()).filter(|&it| is_present[it] || it == 0).collect();
            let place_in = |members: &[usize], machine| members.iter().position(|&it| it == machine);
            let members: Vec<_> = next.iter().map(|&it| (pool[it], place_in(&present, it))).collect();
            let new = balancer.plan_for(&members, plan.as_ref(), None, &Unlimited);
            let places: Vec<_> = present.iter().map(|&it| place_in(&next, it)).collect();
            plan.iter().for_each(|old| assert_transfers_lead_to(&network, old, &new, &places));

            let measured = Measured {
                steps: 0..100,
                spikes: spikes[..network.populations.len()].to_vec(),
                busy_s: (0..new.ranks()).map(|rank| (1 + spikes[rank as usize % 40]) as f64 / 1e3).collect(),
                synaptic_events: vec![1000; new.ranks() as usize],
                wall_s: 2.0,
                round_trips_s: Vec::new(),
                move_s: 0.0,
                ..Measured::default()
            };
            let refined = balancer.observe(&new, &measured, 1000, &Unlimited).map_or(new.clone(), |it| it.plan);
            assert_transfers_lead_to(&network, &new, &refined, &Vec::from_iter((0..next.len()).map(Some)));
            assert_sound(&network, &refined, 0);
            (present, plan) = (next, Some(refined));
        }
    }

    #[test]
    fn so_is_the_first_plan_for_any_model(model in ranvier_model::arbitrary::model(), machines in any_machines()) {
        let network = model.check()?;
        let plan = Plan::new(&network, &machines, &Costs::estimate(&network), &Options::default());
        assert_sound(&network, &plan, 0);
        prop_assert!(plan.summary(&network).wall_s_per_bio_s.is_finite());
    }
}

#[test]
fn a_thousand_ranks_send_few_messages_to_few_peers() {
    let pairs = [(0, 0, 8000, 1), (0, 1, 8000, 1), (1, 0, 2000, 1), (1, 1, 2000, 1)];
    let dense = wired("iaf_psc_exp", &[80_000, 20_000], &pairs);
    let dense_delta = wired("iaf_psc_delta", &[80_000, 20_000], &pairs);
    for network in [example("halvard-medium"), dense, dense_delta] {
        for machines in [machines(1, 1000, 1, 32), machines(125, 8, 1, 8)] {
            let options = Options { placement: Placement::Area, ..Options::default() };
            let plan = Plan::new(&network, &machines, &Costs::estimate(&network), &options);
            let dataflow = assert_sound(&network, &plan, 7);
            assert!(dataflow.messages_per_step() <= 3000.0, "{:?}", plan.summary(&network));
            assert!(dataflow.routes.iter().all(|routes| routes.peers().len() <= 48));
        }
    }
}

#[test]
fn a_huge_run_has_a_small_plan_and_few_peers() {
    let network = ring(512, 250_000, 10);
    let plan = Plan::new(
        &network,
        &machines(512, 32, 1, 32),
        &Costs::at_rates(vec![3.0; 1024]),
        &Options::default(),
    );
    assert!(postcard::to_stdvec(&plan).unwrap().len() < 8 * (16_384 + 4 * 1024));
    assert!(plan.summary(&network).messages_per_step < 3.0 * 16_384.0);
    assert!((0..16_384).step_by(127).all(|rank| plan.routes(&network, rank).peers().len() <= 48));
}

#[test]
fn a_rank_of_a_sheet_hears_and_holds_no_more_as_the_sheet_grows() {
    let [small, large] = [1u32, 4].map(|times| {
        let positions = json!({"extent": [4 * times, 4 * times], "wrap": true});
        let population = |name, size| json!({"name": name, "size": size * times * times, "model": "iaf_psc_exp", "positions": positions});
        let projection = json!({"source": ["E", "I"], "target": ["E", "I"], "mask": {"circular": {"radius": 0.75}},
            "rule": {"pairwise_bernoulli": "0.1 * exponential(distance, 0.15)"}, "weight": 1, "delay": "0.5 + distance / 0.3"});
        let network = checked(&json!({"populations": [population("E", 800_000), population("I", 200_000)], "projections": [projection]}));
        let machines = machines((16 * times * times) as usize, 1, 1, 1);
        let plan = Plan::new(&network, &machines, &Costs::at_rates(vec![5.0; 2]), &Options::default());
        assert_eq!(plan.summary(&network).working_ranks, plan.ranks());
        let mut means = [0.0; 3];
        for rank in (0..plan.ranks()).step_by((times * times) as usize) {
            let routes = plan.routes(&network, rank);
            let messages: f64 = routes.outbound.iter().map(|it| 1.0 / f64::from(it.period)).sum();
            let heard: usize = routes.far_sources().iter().map(|(neurons, _)| neurons.len()).sum();
            let memory = footprint(&network, &plan.owned(&network, rank), &Config::default());
            means.iter_mut().zip([messages, heard as f64, memory.stored_bytes as f64]).for_each(|(mean, it)| *mean += it / 16.0);
        }
        means
    });
    assert!(small[1] < 450_000.0, "{small:?}");
    assert!(small.iter().zip(large).all(|(small, large)| large < 1.25 * small), "{small:?} {large:?}");
}

/// Here the synapses themselves say what is needed and when, and not the planner's own bounds on distances.
#[test]
fn each_synapse_of_a_sheet_hears_its_source_once_and_in_time() {
    for wrap in [false, true] {
        let population = |name, size, model| json!({"name": name, "size": size, "model": model, "positions": {"extent": [4, 4], "wrap": wrap}});
        let projection = json!({"source": ["E", "I"], "target": ["E", "I"], "mask": {"circular": {"radius": 1.2}},
            "rule": {"pairwise_bernoulli": 0.02}, "weight": 1, "delay": "0.2 + distance / 0.3"});
        let populations = [population("E", 8000, "iaf_psc_exp"), population("I", 2000, "iaf_psc_delta")];
        let network = checked(&json!({"populations": populations, "projections": [projection]}));
        let options =
            Options { placement: Placement::Area, exchange: ExchangeMode::Direct, ..Options::default() };
        let plan = Plan::new(&network, &machines(1, 32, 1, 32), &Costs::at_rates(vec![50.0; 2]), &options);
        let owners = (0..plan.ranks())
            .flat_map(|rank| plan.owned(&network, rank).into_iter().flatten().map(move |it| (it, rank)));
        let owners: BTreeMap<_, _> = owners.collect();
        let mut late = 0;
        for rank in 0..plan.ranks() {
            let routes = plan.routes(&network, rank);
            let mut check = |synapse: Synapse| {
                let (from, population) = (owners[&synapse.source], network.population_of(synapse.source));
                let brings = |it: &&Inbound| {
                    let is_near = |near: &Vec<Range<u32>>| near.iter().any(|it| it.contains(&synapse.source));
                    it.from == from && it.take.contains(population) && it.neurons.as_ref().is_none_or(is_near)
                };
                let channels: Vec<_> = routes.inbound.iter().filter(brings).collect();
                assert_eq!(channels.len(), usize::from(from != rank), "{synapse:?}");
                let lag = network.populations[network.population_of(synapse.target)].input_lag_steps();
                for channel in channels {
                    assert!(
                        channel.lookahead.unwrap() <= (synapse.delay_steps + lag).max(1),
                        "{synapse:?} {channel:?}"
                    );
                    late += usize::from(channel.slack > 0);
                }
            };
            for targets in plan.owned(&network, rank) {
                synapses(&network, 1, targets, &mut check).unwrap();
            }
        }
        assert!(late > 1000, "{late}");
    }
}

/// Groups of a few ranks, each fed by so many others that ranks on the border of two are gateways.
#[test]
fn gateways_that_lie_in_several_groups_pass_each_spike_once() {
    let sizes: Vec<u32> = (0..40).map(|area| [300, 20_000, 500, 45_000, 9000][area % 5]).collect();
    let projection =
        |source, target| if source == target { (source, target, 900, 1) } else { (source, target, 3, 90) };
    let projections: Vec<_> = (0..40 * 40).map(|pair| projection(pair / 40, pair % 40)).collect();
    let network = wired("iaf_psc_exp", &sizes, &projections);
    let costs = Costs { latency_s: 1e-6, ..Costs::at_rates(vec![20.0; 40]) };
    let options =
        Options { exchange: ExchangeMode::Group, placement: Placement::Area, pattern: Pattern::Auto };
    for count in 16..32 {
        let plan = Plan::new(&network, &machines(count, 2, 1, 2), &costs, &options);
        assert!(plan.groups().len() > 14, "too few for a second gateway: {:?}", plan.summary(&network));
        let spans_groups = |rank| {
            let group_of =
                |neuron| plan.groups().iter().position(|it| it.contains(&network.population_of(neuron)));
            plan.owned(&network, rank)
                .windows(2)
                .any(|pair| group_of(pair[0].start) != group_of(pair[1].start))
        };
        assert!((0..plan.ranks()).any(spans_groups), "no rank is on a border");
        assert_sound(&network, &plan, 0);
    }
}
