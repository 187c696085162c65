//! The values of coupled neurons: on real plans with ranks and frames taking turns at random, and between two ranks by hand.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter::from_fn;
use std::ops::Range;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::TestRng;
use ranvier_exchange::{Exchange, MAX_FRAME_BYTES, Violation, pace_neighbours};
use ranvier_model::{Network, NeuronId, SourceValues, Step, VALUE_STEPS_AHEAD};
use ranvier_plan::{Costs, Plan, Rank, Routes, ValueRoute, has_neuron};

use crate::network;
use crate::plans::{machines, networks, options};

/// A value's variable, its stamp and its neuron.
type Key = (usize, Step, NeuronId);

fn value_of((variable, step, neuron): Key) -> f64 {
    f64::from(neuron) * 1e6 + f64::from(step) + variable as f64 / 64.0
}

fn read(variable: usize, step: Step, neurons: &[NeuronId], values: &mut Vec<f64>) {
    values.extend(neurons.iter().map(|&neuron| value_of((variable, step, neuron))));
}

/// The keys of some `values`, once they are found to be right.
fn keys(
    sources: &[Vec<NeuronId>],
    SourceValues { variable, step, first, values }: &SourceValues,
) -> Vec<Key> {
    let neurons = &sources[*variable][sources[*variable].binary_search(first).unwrap()..][..values.len()];
    let keys = Vec::from_iter(neurons.iter().map(|&neuron| (*variable, *step, neuron)));
    assert!(keys.iter().map(|&key| value_of(key)).eq(values.iter().copied()));
    keys
}

struct Member {
    exchange: Exchange,
    sources: Vec<Vec<NeuronId>>,
    /// The variable, the lookahead and the source of each synapse from another rank.
    synapses: BTreeSet<(usize, Step, NeuronId)>,
    received: BTreeSet<Key>,
    /// `None` until it has entered the epoch.
    step: Option<Step>,
    /// The oldest stamp that its engine still has.
    oldest: Step,
}

impl Member {
    /// Each of its neurons has one source in each projection.
    fn new(network: &Network, plan: &Plan, rank: Rank, start: Step) -> Self {
        let (owned, variables, mut synapses) =
            (plan.owned(network, rank), network.source_variables(), BTreeSet::new());
        for (index, it) in network.projections.iter().enumerate() {
            let all = &network.populations[it.source].neurons;
            let targets = network.populations[it.target].neurons.clone().filter(|&id| has_neuron(&owned, id));
            let sources = targets.map(|target| all.start + (7 * target + index as u32) % all.len() as u32);
            for source in sources.filter(|&source| !has_neuron(&owned, source)) {
                let read = variables.iter().enumerate();
                let read = read.filter(|(_, own)| {
                    own.population == it.source && it.source_variables.contains(&own.name)
                });
                synapses
                    .extend(read.map(|(variable, _)| (variable, network.value_lookahead_steps(it), source)));
            }
        }
        let sources = (0..variables.len()).map(|variable| {
            Vec::from_iter(BTreeSet::from_iter(synapses.iter().filter(|it| it.0 == variable).map(|it| it.2)))
        });
        let machines = Vec::from_iter((0..plan.machines().len()).map(|it| plan.ranks_of(it)));
        let exchange = Exchange::new(network, plan.routes(network, rank), start)
            .keeping_pace(&pace_neighbours(&machines, rank), 5000);
        Self {
            exchange,
            sources: sources.collect(),
            synapses,
            received: BTreeSet::new(),
            step: None,
            oldest: 0,
        }
    }

    /// Publishes and takes values, and says how far it may then go.
    fn exchange_values(&mut self, step: Step, end: Step) -> Step {
        // As at the end of a script's instruction, the values of the last step are held back.
        let oldest = self.oldest;
        self.exchange.publish_values(step.min(end - 1), |variable, stamp, neurons, values| {
            assert!(stamp >= oldest, "the engine no longer has the values of step {stamp}");
            read(variable, stamp, neurons, values);
        });
        self.exchange.take_values(step, |values| {
            assert!(values.step < step + VALUE_STEPS_AHEAD);
            assert!(keys(&self.sources, values).into_iter().all(|key| self.received.insert(key)), "twice");
        });
        self.exchange.horizon().min(self.exchange.pace().limit()).min(step + VALUE_STEPS_AHEAD).min(end)
    }

    /// Enters the epoch, or takes some of the steps that are allowed. Says whether it could.
    fn act(&mut self, run: &Range<Step>, rng: &mut TestRng) -> bool {
        let Some(step) = self.step else {
            self.exchange.subscribe(&self.sources);
            self.exchange.publish(run.start, &[]);
            self.step = Some(run.start);
            self.exchange_values(run.start, run.end);
            return true;
        };
        let limit = self.exchange_values(step, run.end).min(self.exchange.next_send());
        if limit <= step {
            return false;
        }
        let until = if rng.random() { limit } else { rng.random_range(step + 1..=limit) };
        for taken in step + 1..=until {
            for &(variable, lookahead, source) in &self.synapses {
                let key = (variable, taken.saturating_sub(lookahead), source);
                assert!(self.received.contains(&key), "step {taken} without {key:?}");
            }
        }
        self.exchange.publish(until, &[]);
        (self.step, self.oldest) = (Some(until), step);
        self.exchange_values(until, run.end);
        true
    }
}

fn run(network: &Network, plan: &Plan, steps: Range<Step>, rng: &mut TestRng) {
    let mut members =
        Vec::from_iter((0..plan.ranks()).map(|rank| Member::new(network, plan, rank, steps.start)));
    // By receiver, then sender.
    let mut wires = vec![BTreeMap::<Rank, VecDeque<Bytes>>::new(); members.len()];
    let mut awake = BTreeSet::from_iter(0..members.len());
    while let Some(&rank) = awake.iter().nth(rng.random_range(0..awake.len().max(1))) {
        let (member, inbox) = (&mut members[rank], &mut wires[rank]);
        if let Some(from) = inbox.keys().nth(rng.random_range(0..=inbox.len())).copied() {
            member.exchange.handle(from, &inbox.get_mut(&from).unwrap().pop_front().unwrap()).unwrap();
            inbox.retain(|_, frames| !frames.is_empty());
        } else if !member.act(&steps, rng) && inbox.is_empty() {
            awake.remove(&rank);
        }
        while let Some((to, frame)) = member.exchange.poll_transmit() {
            wires[to as usize].entry(rank as Rank).or_default().push_back(frame);
            awake.insert(to as usize);
        }
    }
    for (rank, member) in members.iter().enumerate() {
        let peer = member.exchange.waiting_for();
        assert_eq!(member.step, Some(steps.end), "deadlock: rank {rank} waits for {peer:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(150))]

    #[test]
    fn every_rank_gets_just_the_values_that_it_reads_once_and_in_time_and_all_finish(
        mut network in networks(),
        reads in vec(0..4usize, 25),
        machines in machines(),
        options in options(),
        start in prop_oneof![Just(0), 1..20u32, 20..300u32],
        length in 1..120u32,
        mut rng in Just(()).prop_perturb(|(), rng| rng),
    ) {
        for (projection, read) in network.projections.iter_mut().zip(reads) {
            let names = [&[][..], &["V_m"], &["other"], &["V_m", "other"]][read];
            projection.source_variables = names.iter().map(ToString::to_string).collect();
        }
        let plan = Plan::new(&network, &machines, &Costs::estimate(&network), &options);
        run(&network, &plan, start..start + length, &mut rng);
    }
}

const START: Step = 10;

/// Rank 0, which owns all but the first five neurons of a source population, and rank 1, which reads these `sources` with a
/// delay of 3 steps. The subscription has yet to be passed on.
fn pair(sources: &[NeuronId]) -> [Exchange; 2] {
    let mut network = network(&[3_000_000, 10], &[(0, 1, 3)]);
    network.projections[0].source_variables = vec!["V_m".into()];
    let route =
        |peer| vec![ValueRoute { peer, neurons: vec![5..100, 100..3_000_000], lookahead: 4, period: 2 }];
    let sender = Exchange::new(&network, Routes { outbound_values: route(1), ..Routes::default() }, START);
    let mut receiver =
        Exchange::new(&network, Routes { inbound_values: route(0), ..Routes::default() }, START);
    receiver.subscribe(&[sources.to_vec()]);
    [sender, receiver]
}

fn sent(exchange: &mut Exchange) -> Vec<Bytes> {
    from_fn(|| exchange.poll_transmit()).map(|(_, frame)| frame).collect()
}

fn pass(from: (Rank, &mut Exchange), to: &mut Exchange) -> usize {
    let frames = sent(from.1);
    assert!(frames.iter().all(|frame| frame.len() <= MAX_FRAME_BYTES));
    frames.iter().for_each(|frame| to.handle(from.0, frame).unwrap());
    frames.len()
}

const MARK: [u8; 5] = [0xfd, 0xff, 0xff, 0xff, 0x0f];

fn frame_of(step: Step, offset: u32, values: &[f64]) -> Vec<u8> {
    let values = Vec::from_iter(values.iter().flat_map(|value| value.to_le_bytes()));
    [&MARK[..], &[2], &step.to_le_bytes(), &offset.to_le_bytes(), &values].concat()
}

#[test]
fn values_go_in_batches_at_their_period_in_the_documented_bytes() {
    let [mut sender, mut receiver] = pair(&[6, 300]);
    assert_eq!(
        (sender.horizon(), sender.waiting_for()),
        (START, Some(1)),
        "it has yet to hear what is wanted"
    );
    let subscription = sent(&mut receiver);
    assert_eq!(subscription, [[&MARK[..], &[1, 1, 0, 2, 6, 0xa5, 0x02]].concat()]);
    sender.handle(1, &subscription[0]).unwrap();

    let of_steps = |steps: Range<Step>| {
        let values = steps.clone().flat_map(|step| [6, 300].map(|neuron| value_of((0, step, neuron))));
        frame_of(steps.start, 0, &Vec::from_iter(values))
    };
    for (through, batch, horizon) in [(10, Some(7..11), 14), (11, None, 14), (12, Some(11..13), 16)] {
        sender.publish_values(through, read);
        let frames = sent(&mut sender);
        assert_eq!(frames, Vec::from_iter(batch.map(of_steps)));
        frames.iter().for_each(|frame| receiver.handle(0, frame).unwrap());
        assert_eq!((sender.horizon(), receiver.horizon()), (Step::MAX, horizon));
    }
}

#[test]
fn a_rank_that_reads_none_of_a_sender_s_neurons_is_sent_nothing_and_waits_for_nothing() {
    let [mut sender, mut receiver] = pair(&[]);
    pass((1, &mut receiver), &mut sender);
    assert!(!sender.publish_values(50, read));
    assert_eq!((sent(&mut sender).len(), sender.horizon(), receiver.horizon()), (0, Step::MAX, Step::MAX));
}

#[test]
fn a_subscription_and_a_step_that_fill_many_frames_arrive_whole() {
    let sources = [Vec::from_iter((5..2_500_000).step_by(2))];
    let [mut sender, mut receiver] = pair(&sources[0]);
    assert!(pass((1, &mut receiver), &mut sender) > 1);
    let mut frames = 0;
    while sender.publish_values(START, read) {
        frames += pass((0, &mut sender), &mut receiver);
        pass((1, &mut receiver), &mut sender);
    }
    assert!(frames > 4 * 9);
    let mut count = 0;
    receiver.take_values(START, |values| count += keys(&sources, values).len());
    assert_eq!((count, receiver.horizon()), (4 * sources[0].len(), START + 4));
}

#[test]
fn a_wrong_frame_is_refused_and_nothing_of_it_is_used() {
    let [mut sender, mut receiver] = pair(&[6, 300]);
    let channel = u32::MAX - 2;
    let wrong_values = [
        (2, frame_of(7, 0, &[1.0, 2.0]), Violation::UnknownChannel(channel)),
        (0, frame_of(8, 0, &[1.0, 2.0]), Violation::OutOfSequence(channel)),
        (0, frame_of(7, 1, &[1.0, 2.0]), Violation::OutOfSequence(channel)),
        (0, frame_of(7, 0, &[1.0, 2.0, f64::NAN]), Violation::Malformed),
        (0, frame_of(7, 0, &[1.0, f64::INFINITY]), Violation::Malformed),
        (0, frame_of(7, 0, &[1.0, 2.0])[..29].to_vec(), Violation::Malformed),
    ];
    for (from, frame, violation) in wrong_values {
        assert_eq!(receiver.handle(from, &frame).unwrap_err().violation, violation);
    }
    receiver.take_values(START, |values| panic!("{values:?} was taken in"));
    receiver.handle(0, &frame_of(7, 0, &[1.0, 2.0])).unwrap();

    let wrong_subscriptions: [(&[u8], _); 4] = [
        (&[1, 1, 0, 1, 4], Violation::ForeignValues),
        (&[1, 1, 1, 1, 6], Violation::ForeignValues),
        (&[1, 1, 0, 2, 6], Violation::Malformed),
        (&[5], Violation::Malformed),
    ];
    for (body, violation) in wrong_subscriptions {
        assert_eq!(sender.handle(1, &[&MARK, body].concat()).unwrap_err().violation, violation);
    }
    let right = sent(&mut receiver).remove(0);
    sender.handle(1, &right).unwrap();
    assert_eq!(sender.handle(1, &right).unwrap_err().violation, Violation::OutOfSequence(channel));
}

#[test]
fn the_values_in_flight_are_copied_for_many_readers_only_as_fast_as_those_take_them() {
    let (start, sources) = (500, [Vec::from_iter(0..2000)]);
    let mut network = network(&[2000, 10], &[(0, 1, 400)]);
    network.projections[0].source_variables = vec!["V_m".into()];
    let route = |peer| ValueRoute { peer, neurons: vec![0..1000, 1000..2000], lookahead: 401, period: 100 };
    let with = |routes| Exchange::new(&network, routes, start);
    let mut sender = with(Routes { outbound_values: (1..=10).map(route).collect(), ..Routes::default() });
    let mut readers = [(); 10].map(|()| with(Routes { inbound_values: vec![route(0)], ..Routes::default() }));
    readers.iter_mut().for_each(|reader| reader.subscribe(&sources));
    let mut count = 0;
    while sender.horizon() == start {
        let requests = sender.requests_for_values();
        (1..).zip(&mut readers).for_each(|reader| _ = pass(reader, &mut sender));
        assert_eq!(sender.requests_for_values(), requests + 10);
        assert!(sender.publish_values(start, read) && !sender.publish_values(start, read));
        let frames = Vec::from_iter(from_fn(|| sender.poll_transmit()));
        assert!(frames.iter().map(|(_, frame)| frame.len()).sum::<usize>() < 5 << 20);
        frames.iter().for_each(|(to, frame)| readers[*to as usize - 1].handle(0, frame).unwrap());
    }
    for reader in &mut readers {
        reader.take_values(start, |values| count += keys(&sources, values).len());
    }
    assert_eq!(count, 10 * 401 * 2000);
}
