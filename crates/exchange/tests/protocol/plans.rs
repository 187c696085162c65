//! Whole runs on real plans, with ranks and frames taking turns at random.
//!
//! What a rank needs, and by when, is worked out from the network alone. So this checks the plan's routes too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::TestRng;
use ranvier_exchange::{Exchange, LONGEST_LEAD, pace_neighbours};
use ranvier_model::{Network, NeuronId, Spike, Step};
use ranvier_plan::{Costs, ExchangeMode, Machine, Options, Pattern, Placement, Plan, Rank};

use crate::network;

/// Stands for the engine: about one neuron in seven fires, and all of them in every 23rd step.
fn fired(neurons: &[Range<NeuronId>], steps: RangeInclusive<Step>) -> Vec<Spike> {
    let all =
        steps.flat_map(|step| neurons.iter().cloned().flatten().map(move |neuron| Spike { step, neuron }));
    all.filter(|spike| spike.step % 23 == 0 || (spike.neuron + spike.step * spike.step) % 7 == 0).collect()
}

/// Too little for the longest lead, where a rank has more than a few neurons.
const LEAD_BYTES: usize = 5000;

struct Member {
    exchange: Exchange,
    owned: Vec<Range<NeuronId>>,
    /// `None` until it has entered the epoch.
    step: Option<Step>,
    /// The remote spikes that it needs and has not heard, by the first step that they can change.
    missing: BTreeSet<(Step, Spike)>,
    /// By source population. `None` for those that it does not need.
    lookaheads: Vec<Option<Step>>,
}

impl Member {
    fn new(network: &Network, plan: &Plan, rank: Rank, start: Step, everything: &[Spike]) -> Self {
        let owned = plan.owned(network, rank);
        let mut lookaheads = vec![None::<Step>; network.populations.len()];
        for projection in &network.projections {
            if owned.iter().any(|own| network.population_of(own.start) == projection.target) {
                let (least, lookahead) =
                    (&mut lookaheads[projection.source], network.lookahead_steps(projection));
                *least = Some(least.map_or(lookahead, |least| least.min(lookahead)));
            }
        }
        let machines: Vec<_> = (0..=plan.machine_of(plan.ranks() - 1)).map(|it| plan.ranks_of(it)).collect();
        let exchange = Exchange::new(network, plan.routes(network, rank), start)
            .keeping_pace(&pace_neighbours(&machines, rank), LEAD_BYTES);
        let mut member = Self { exchange, owned, step: None, missing: BTreeSet::new(), lookaheads };
        let remote =
            everything.iter().filter(|spike| !member.owned.iter().any(|own| own.contains(&spike.neuron)));
        member.missing = remote.filter_map(|&spike| member.need(network, spike)).collect();
        member
    }

    fn need(&self, network: &Network, spike: Spike) -> Option<(Step, Spike)> {
        self.lookaheads[network.population_of(spike.neuron)].map(|lookahead| (spike.step + lookahead, spike))
    }

    fn hear(&mut self, network: &Network) {
        let mut heard = Vec::new();
        self.exchange.take_received(&mut heard);
        for spike in heard {
            let was_missing = self.need(network, spike).is_some_and(|need| self.missing.remove(&need));
            assert!(was_missing, "{spike:?} is heard twice, or is not needed");
        }
        for (population, through) in self.exchange.received_through() {
            let last_due = through + self.lookaheads[population].expect("it takes only what it needs");
            let mut due = self.missing.iter().take_while(|(due, _)| *due <= last_due);
            let early = due.find(|(_, spike)| network.population_of(spike.neuron) == population);
            assert_eq!(early, None, "said to be received through step {through}");
        }
    }

    fn limit(&self, end: Step) -> Step {
        self.exchange.horizon().min(self.exchange.pace().limit()).min(end)
    }

    fn can_act(&self, end: Step) -> bool {
        self.step.is_none_or(|step| step < self.limit(end))
    }

    /// Enters the epoch, or takes some of the steps that are allowed.
    fn act(&mut self, first_tail_step: Step, run: &Range<Step>, rng: &mut TestRng) {
        let (first, until) = match self.step {
            None => (first_tail_step, run.start),
            Some(step) => {
                let limit = self.limit(run.end).min(self.exchange.next_send());
                let until = if rng.random() { limit } else { rng.random_range(step + 1..=limit) };
                let soonest = self.missing.first();
                assert!(soonest.is_none_or(|&(due, _)| due > until), "step {until} without {soonest:?}");
                (step + 1, until)
            }
        };
        // Now and then a step takes so long that the lead shrinks.
        self.exchange.spend(Duration::from_secs(if rng.random_ratio(1, 200) { 9 } else { 0 }));
        self.exchange.publish(until, &fired(&self.owned, first..=until));
        self.step = Some(until);
    }
}

fn run(network: &Network, plan: &Plan, steps: Range<Step>, rng: &mut TestRng) {
    let first_tail_step = steps.start.saturating_sub(network.memory_steps()) + 1;
    let neurons: Vec<_> = network.populations.iter().map(|population| population.neurons.clone()).collect();
    let everything = fired(&neurons, first_tail_step..=steps.end);
    let mut members: Vec<Member> =
        (0..plan.ranks()).map(|rank| Member::new(network, plan, rank, steps.start, &everything)).collect();
    // By receiver, then sender.
    let mut wires = vec![BTreeMap::<Rank, VecDeque<Bytes>>::new(); members.len()];
    loop {
        let has_work = |&rank: &usize| members[rank].can_act(steps.end) || !wires[rank].is_empty();
        let turn = rng.random_range(0..members.len());
        let Some(rank) = (turn..members.len()).chain(0..turn).find(has_work) else { break };
        let others = members.iter().enumerate().filter(|&(other, _)| other != rank);
        let slowest = others.map(|(_, it)| it.step.unwrap_or(steps.start)).min().unwrap_or(steps.end);
        let (member, inbox) = (&mut members[rank], &mut wires[rank]);
        // Several things may happen before the rank gets round to sending.
        for _ in 0..rng.random_range(1..5) {
            let sender = inbox.keys().nth(rng.random_range(0..=inbox.len())).copied();
            if let Some(from) = sender {
                let frame = inbox.get_mut(&from).and_then(VecDeque::pop_front).unwrap();
                inbox.retain(|_, frames| !frames.is_empty());
                member.exchange.handle(from, &frame).unwrap();
                member.hear(network);
            } else if member.can_act(steps.end) {
                member.act(first_tail_step, &steps, rng);
            }
        }
        assert!(member.step <= Some(slowest + LONGEST_LEAD), "rank {rank} has run ahead");
        while let Some((to, frame)) = member.exchange.poll_transmit() {
            wires[to as usize].entry(rank as Rank).or_default().push_back(frame);
        }
    }
    for (rank, member) in members.iter().enumerate() {
        let peer = member.exchange.waiting_for();
        assert_eq!(member.step, Some(steps.end), "deadlock: rank {rank} waits for {peer:?}");
    }
}

pub fn networks() -> impl Strategy<Value = Network> {
    vec(1..60u32, 1..10).prop_flat_map(|sizes| {
        let delay = prop_oneof![1..4u32, 5..40u32];
        vec((0..sizes.len(), 0..sizes.len(), delay), 0..25).prop_map(move |edges| network(&sizes, &edges))
    })
}

pub fn machines() -> impl Strategy<Value = Vec<Machine>> {
    let machine = |ranks| Machine::new(ranks, 1, ranks, 1 << 40);
    vec(prop_oneof![4 => 1..6u32, 1 => 6..45u32].prop_map(machine), 1..5)
}

pub fn options() -> impl Strategy<Value = Options> {
    let exchange =
        select(&[ExchangeMode::Direct, ExchangeMode::Group, ExchangeMode::Group, ExchangeMode::Auto]);
    let placement = select(&[Placement::Area, Placement::Interleaved, Placement::Auto]);
    let pattern = select(&[Pattern::Hub, Pattern::Mesh]);
    (exchange, placement, pattern).prop_map(|(exchange, placement, pattern)| Options {
        exchange,
        placement,
        pattern,
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(400))]

    #[test]
    fn every_rank_hears_what_it_needs_once_and_in_time_and_all_finish(
        network in networks(),
        machines in machines(),
        options in options(),
        start in prop_oneof![Just(0), 1..300u32],
        length in 1..120u32,
        mut rng in Just(()).prop_perturb(|(), rng| rng),
    ) {
        let plan = Plan::new(&network, &machines, &Costs::estimate(&network), &options);
        run(&network, &plan, start..start + length, &mut rng);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(50))]

    #[test]
    fn ranks_that_few_spikes_join_keep_within_a_lead_of_each_other_and_all_finish(
        (sizes, edges) in (vec(1..8u32, 5), vec((0..5usize, 0..5usize, 1..700u32), 0..4)),
        ranks in vec(1..12u32, 1..12),
        options in options(),
        start in 0..300u32,
        mut rng in Just(()).prop_perturb(|(), rng| rng),
    ) {
        let network = network(&sizes, &edges);
        let machines: Vec<_> = ranks.into_iter().map(|ranks| Machine::new(ranks, 1, ranks, 1 << 40)).collect();
        let plan = Plan::new(&network, &machines, &Costs::estimate(&network), &options);
        run(&network, &plan, start..start + 3 * LONGEST_LEAD, &mut rng);
    }
}
