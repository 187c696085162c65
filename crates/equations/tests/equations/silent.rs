//! The silent step gives a neuron the bits of the whole routine, or leaves it alone.

use proptest::prelude::*;
use proptest::sample::select;
use ranvier_equations::{
    Definition, LANES, SilentScratch, SilentStep, Slot, SolverMethod, StepOutcome, Tuning,
};
use ranvier_simd::Instructions;

use crate::generated::{NUMBERS, tree};
use crate::{Neuron, compile, equations};

fn is_shared(slot: Slot) -> bool {
    matches!(slot, Slot::Time | Slot::StepStart | Slot::Current | Slot::SpikeWeight(_))
}

/// The state in which the silent step leaves a `neuron`, and whether it has rejected it. `None` if the model has no such step.
fn silent_step(neuron: &Neuron, weights: &[f64], instructions: Instructions) -> Option<(Vec<f64>, bool)> {
    let step = SilentStep::new(&neuron.model.step, is_shared, instructions.level())?;
    let slots = &neuron.model.step.0.slots;
    let inputs = Vec::from_iter(slots.iter().map(|&slot| [neuron.input(slot, weights); LANES]));
    let mut state = Vec::from_iter(neuron.state.iter().map(|&value| [value; LANES]));
    let (mut scratch, mut rejected) = (SilentScratch::default(), Vec::new());
    step.begin(|register| inputs[register][0], &mut scratch);
    let columns = state.iter_mut().map(|column| &mut column[..]);
    step.run(&Tuning::default(), columns, |register| &inputs[register], 1, &mut scratch, &mut rejected);
    Some((state.iter().map(|column| column[0]).collect(), rejected == [0]))
}

/// Takes a step both ways, and gives its outcome and whether the silent step has taken it with each set of instructions.
fn compare(neuron: &mut Neuron, weights: &[f64]) -> (StepOutcome, Vec<bool>) {
    let bits = |state: &[f64]| Vec::from_iter(state.iter().map(|value| value.to_bits()));
    let results = [Instructions::Best, Instructions::Avx2].map(|it| silent_step(neuron, weights, it));
    let (before, outcome) = (neuron.state.clone(), neuron.step(weights));
    let check = |(state, is_rejected): (Vec<f64>, bool)| {
        assert!(is_rejected || outcome == StepOutcome::Silent, "{outcome:?} went unnoticed");
        assert_eq!(bits(&state), bits(if is_rejected { &before } else { &neuron.state }));
        !is_rejected
    };
    (outcome, results.into_iter().flatten().map(check).collect())
}

#[test]
fn it_takes_every_step_of_an_ordinary_neuron_but_those_with_spikes() {
    let definition = Definition {
        method: SolverMethod::Euler,
        update: "g = g - g/21 - g/33 - g/49".into(),
        receptors: vec![("g".into(), "g += weight".into())],
        threshold: "v > 1".into(),
        reset: "v = rand()/2".into(),
        refractory: "1".into(),
        ..equations("dv/dt = (g + t % 3 - v)/2 : 1 (unless refractory)\ng : 1")
    };
    let (mut neuron, mut spikes) = (Neuron::new(&definition, &[]), 0);
    for step in 0..200 {
        let (outcome, are_taken) = compare(&mut neuron, &[f64::from(step % 7 == 3)]);
        assert!(
            are_taken.iter().all(|&is_taken| is_taken == (outcome == StepOutcome::Silent)),
            "step {step}"
        );
        #[cfg(target_arch = "x86_64")]
        assert_eq!(are_taken.is_empty(), Instructions::Best.level().as_avx2().is_none());
        spikes += usize::from(outcome == StepOutcome::Fired);
    }
    assert!(spikes > 3, "{spikes}");
}

#[test]
fn a_tuned_loop_rejects_what_it_has_not_seen_and_is_dropped_if_that_goes_on() {
    const NEURONS: usize = 1 << 14;
    let model =
        compile(&Definition { update: "x = x + 1 if x >= 0 else x/2".into(), ..equations("x : 1") }, &[])
            .unwrap();
    let Some(step) = SilentStep::new(&model.step, is_shared, Instructions::Best.level()) else { return };
    let (mut tuning, mut scratch, mut x) = (Tuning::default(), SilentScratch::default(), vec![0.0; NEURONS]);
    let mut take_step = |tuning: &mut Tuning, x: &mut [f64]| {
        let mut rejected = Vec::new();
        step.begin(|_| 0.0, &mut scratch);
        step.show((&model.step, tuning), (&(0..NEURONS), NEURONS), |_| x, |_| &[], &scratch);
        step.run(tuning, [x].into_iter(), |_| &[], NEURONS, &mut scratch, &mut rejected);
        step.end((&model.step, tuning), NEURONS, rejected.len());
        rejected
    };
    assert!((0..300).all(|_| take_step(&mut tuning, &mut x).is_empty()));
    assert!(tuning.is_tuned());

    x[7] = -8.0;
    assert_eq!(take_step(&mut tuning, &mut x), [7]);
    assert_eq!(x[6..9], [301.0, -8.0, 301.0]);

    x.fill(-8.0);
    let rejections = [(); 4].map(|()| take_step(&mut tuning, &mut x).len());
    assert_eq!((rejections, x[0]), ([NEURONS, NEURONS, NEURONS, 0], -4.0));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases * 4, ..ProptestConfig::default() })]

    #[test]
    fn it_agrees_with_the_whole_routine_on_generated_models(
        trees in [(); 5].map(|()| tree()),
        method in select(&[SolverMethod::Euler, SolverMethod::Rk4, SolverMethod::Rkf45]),
        refractory in select(&["", "0.2", "abs(b)", "b > 1"]),
        (has_reset, reset_within_step, is_per_spike) in any::<(bool, bool, bool)>(),
        values in [(); 3].map(|()| prop_oneof![4 => select(&NUMBERS), 2 => -5.0..5.0, 1 => select(&[-0.0, 1e-310, 1e300])]),
    ) {
        let [slope, update, threshold, limit, reset] = trees.map(|tree| tree.text());
        let flag = if refractory.is_empty() { "" } else { "(unless refractory)" };
        let definition = Definition {
            method,
            update: format!("b = {update}"),
            receptors: vec![("b".into(), if is_per_spike { "b = b*b + weight" } else { "b += weight" }.into())],
            threshold: format!("{threshold} > {limit}"),
            reset: if has_reset { format!("a = {reset}") } else { String::new() },
            refractory: refractory.into(),
            reset_within_step: reset_within_step && method == SolverMethod::Rkf45,
            ..equations(&format!("da/dt = {slope} : 1 {flag}\nb : 1\nc = t - 0.2 : 1"))
        };
        let Ok(model) = compile(&definition, &[]) else { return Err(TestCaseError::reject("a refused model")) };
        let mut neuron = Neuron::of(model);
        neuron.state[..2].copy_from_slice(&values[..2]);
        for step in 0..5 {
            let weight = if step % 2 == 0 { 0.0 } else if is_per_spike { 1.0 } else { values[2] };
            if !matches!(compare(&mut neuron, &[weight]).0, StepOutcome::Silent | StepOutcome::Fired) {
                break;
            }
        }
    }
}
