//! The check that a window has each step of each neuron exactly once.

use std::ops::Range;

use ranvier_model::{NeuronId, Sample, Spike, Step};
use ranvier_store::*;

use crate::fixture::*;

const NEURONS: NeuronId = 3;
const END: Step = 2;

fn output(neurons: Range<NeuronId>, steps: Range<Step>) -> RankOutput {
    RankOutput { neurons: vec![neurons], start: steps.start, step: steps.end, ..RankOutput::default() }
}

/// Tells whether some outputs make up the first window.
fn check(is_steering: bool) -> impl Fn(&[&RankOutput]) -> bool {
    let script = Script::new(&[NEURONS], 0, 0.5);
    let log = LogSummary::new(script.header());
    assert_eq!(log.header().neuron_count(), NEURONS);
    move |outputs| {
        let mut builder = ShareBuilder::new(RUN, Author::Epoch(1), 0, 0, PART_BYTES);
        builder.push(outputs.iter().map(|output| output.encode(&script.network)).collect());
        log.check_coverage([&builder.finish().0], END, is_steering).is_ok()
    }
}

#[test]
fn pieces_pass_just_if_they_tile_the_window() {
    let ranges = |end: u32| (0..end).flat_map(move |start| (start + 1..=end).map(move |end| start..end));
    let rectangles = ranges(NEURONS).flat_map(|it| ranges(END).map(move |steps| output(it.clone(), steps)));
    let all = Vec::from_iter(rectangles.chain([RankOutput::default()]));
    let (passes, mut tilings) = (check(false), 0);
    for choice in 0..all.len().pow(3) {
        let pieces = [0, 1, 2].map(|digit| &all[choice / all.len().pow(digit) % all.len()]);
        let count = |neuron, step| {
            let has_neuron = |it: &RankOutput| it.neurons.iter().any(|neurons| neurons.contains(&neuron));
            pieces.iter().filter(|it| has_neuron(it) && it.start < step && step <= it.step).count()
        };
        let is_tiling = (0..NEURONS).all(|neuron| (1..=END).all(|step| count(neuron, step) == 1));
        assert_eq!(passes(&pieces), is_tiling, "{pieces:?}");
        tilings += usize::from(is_tiling);
    }
    assert!(tilings > 50);
}

#[test]
fn no_event_may_lie_outside_its_piece() {
    let (passes, others) =
        (check(false), [output(0..NEURONS, 0..1), output(0..1, 1..END), output(2..3, 1..END)]);
    let passes = |piece: RankOutput| passes(&[&others[0], &others[1], &others[2], &piece]);
    for (step, neuron) in (1..=END + 1).flat_map(|step| (0..NEURONS).map(move |neuron| (step, neuron))) {
        let spikes = vec![Spike { step, neuron }];
        assert_eq!(passes(RankOutput { spikes, ..output(1..2, 1..END) }), (step, neuron) == (END, 1));
        let samples = vec![vec![Sample { step, neuron: 1, value: 0.0 }]];
        assert_eq!(passes(RankOutput { samples, ..output(1..2, 1..END) }), step == END);
    }
}

#[test]
fn a_scripts_inputs_are_there_exactly_once() {
    let (passes, all) = (check(true), output(0..NEURONS, 0..END));
    let inputs = |input_steps, step| RankOutput {
        inputs: vec![Input { step, ..Input::default() }],
        input_steps,
        ..RankOutput::default()
    };
    assert!(passes(&[&all, &inputs(0..1, 0), &inputs(1..END, 1)]));
    assert!(!passes(&[&all]) && !passes(&[&all, &inputs(0..1, 0)]));
    assert!(!passes(&[&all, &inputs(0..END, 0), &inputs(0..1, 0)]));
    assert!(!passes(&[&all, &inputs(0..END, END)]));
    assert!(!check(false)(&[&all, &inputs(0..END, 0)]));
}

#[test]
fn a_share_of_an_earlier_release_can_be_read_but_not_committed() {
    let log = LogSummary::new(Script::new(&[NEURONS], 0, 0.5).header());
    let empty = ShareBuilder::new(RUN, Author::Epoch(1), 0, 0, PART_BYTES).finish().0;
    let mut old = serde_json::to_value(&empty).unwrap();
    old.as_object_mut().unwrap().remove("coverage");
    assert!(log.check_coverage([&empty, &empty], END, false).is_err());
    assert!(log.check_coverage([&empty, &serde_json::from_value(old).unwrap()], END, false).is_err());
}
