//! What the simulation of faults does not reach: payloads, bursts, and neurons that fire otherwise the second time.

use std::{iter, slice};

use ranvier_model::Model;
use ranvier_plan::Routes;

use super::*;
use crate::MAX_FRAME_BYTES;

const NEURONS: Range<NeuronId> = 0..100_000;
const MEMORY_STEPS: Step = 3;

/// A rank without channels, whose keeper is rank 1 and whose ward is rank 0.
fn rank(neurons: &Range<NeuronId>, copies: &[Vec<Chunk>], most_bytes: usize) -> (KeptSpikes, Exchange) {
    let model = Model::from_toml("populations = [{name = 'A', size = 100_000, model = 'iaf_psc_exp'}]");
    let exchange = Exchange::new(&model.unwrap().check().unwrap(), Routes::default(), 0);
    let (mut kept, mut exchange) = (KeptSpikes::new(MEMORY_STEPS, 2), exchange.keeping_copies(Some(1), &[0]));
    kept.begin(&mut exchange, (slice::from_ref(neurons), &Fired::default()), copies, &[], most_bytes);
    (kept, exchange)
}

fn all_fire(neurons: Range<NeuronId>, step: Step) -> Fired {
    let spikes = Vec::from_iter(neurons.map(|neuron| Spike { step, neuron }));
    let payload = |&spike: &Spike| Payload { spike, slot: 0, factor: 1.0 / f64::from(spike.neuron + step) };
    Fired { payloads: spikes.iter().map(payload).collect(), spikes }
}

fn take_step(
    (kept, exchange): &mut (KeptSpikes, Exchange),
    step: Step,
    fired: &Fired,
) -> Result<(), Divergence> {
    kept.publish_ahead(exchange);
    assert!(step <= kept.limit() && kept.of_waiting(step).spikes.is_empty());
    kept.publish(exchange, step, &fired.spikes, &fired.payloads)
}

#[test]
fn an_heir_knows_its_part_of_a_burst_and_notices_if_that_comes_out_otherwise() {
    let (mut lost, (mut keeper, mut at_keeper)) =
        (rank(&NEURONS, &[], usize::MAX), rank(&(0..0), &[], usize::MAX));
    (1..=3).for_each(|step| take_step(&mut lost, step, &all_fire(NEURONS, step)).unwrap());
    for (_, frame) in iter::from_fn(|| lost.1.poll_transmit()) {
        assert!(frame.len() <= MAX_FRAME_BYTES);
        at_keeper.handle(0, &frame).unwrap();
    }
    keeper.take_copies(&mut at_keeper);
    assert!(keeper.bytes > 2 * MAX_FRAME_BYTES);

    let inherited = 500..700;
    let from_two_keepers =
        [vec![500..600, 600..650], vec![inherited.clone()]].map(|it| keeper.copies_for(&[it], 0).remove(0));
    let mut heir = rank(&inherited, &from_two_keepers, usize::MAX);
    assert_eq!(heir.0.known, 3, "so many spikes end a chunk at once");
    let mut known = heir.0.to_publish.clone().take_through(1);
    known.payloads.sort_by_key(|payload| payload.spike);
    assert!(known == all_fire(500..700, 1));
    assert_eq!(take_step(&mut heir, 1, &all_fire(500..700, 1)), Ok(()));
    assert_eq!(take_step(&mut heir, 2, &all_fire(500..699, 2)), Err(Divergence { after: 1, through: 2 }));
}

#[test]
fn a_rank_stays_within_its_bound_and_can_keep_its_work_again_after_a_later_commit() {
    let mut rank = rank(&NEURONS, &[], 50_000);
    for step in 1..=1000 {
        take_step(&mut rank, step, &all_fire(0..100, step)).unwrap();
        assert!(rank.0.own.iter().map(Chunk::bytes).sum::<usize>() <= 50_000);
    }
    assert!(!rank.0.reaches_back_to(900) && rank.0.reaches_back_to(990));
    rank.0.forget_before(990);
    let first = Playback::new(rank.0.own).take_through(1000).spikes[0].step;
    assert!((986..=991 - MEMORY_STEPS).contains(&first), "{first}");
}

#[test]
fn spikes_beyond_the_bound_are_spilled_until_a_commit() {
    let (kept, exchange) = rank(&NEURONS, &[], 200_000);
    let mut rank = (kept.spilling(), exchange);
    for step in 1..=1000 {
        take_step(&mut rank, step, &all_fire(0..100, step)).unwrap();
        assert!(rank.0.own.iter().map(Chunk::bytes).sum::<usize>() <= 200_000);
    }
    assert!(rank.0.reaches_back_to(0) && rank.0.has_spilled());
    let mut playback = Playback::new(rank.0.own.clone());
    assert!((1..=1000).all(|step| playback.take_through(step) == all_fire(0..100, step)));
    rank.0.forget_before(1000 + MEMORY_STEPS);
    assert!(!rank.0.has_spilled());

    (1001..=5000).for_each(|step| take_step(&mut rank, step, &all_fire(0..100, step)).unwrap());
    assert!(rank.0.spilled_bytes <= (MOST_SPILLED + 1) * 200_000 && !rank.0.reaches_back_to(1100));
}
