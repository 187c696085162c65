//! Background drive, and sources that fire at random.

use ranvier_model::Step;
use serde_json::{Value as Json, json};
use statrs::distribution::{Binomial, Geometric, Poisson};

use crate::ensemble::run_alone;
use crate::statistics::{assert_count, assert_counts_follow, assert_follows, assert_independent};
use crate::{meters, network, with};

const NEURONS: usize = 1001;

/// Each neuron's input in each step.
fn input(drives: Json, steps: Step) -> Vec<f64> {
    let model = json!({"populations": [with(meters(NEURONS as u32), json!({"poisson": drives}))]});
    run_alone(&network(model), 1, steps).samples.iter().map(|sample| sample.value).collect()
}

fn assert_poisson(what: &str, input: &[f64], mean: f64) {
    assert_counts_follow(what, input.iter().map(|&count| count as u64), Poisson::new(mean).unwrap());
}

#[test]
fn drive_counts_are_poisson_for_small_and_large_means() {
    for mean in [1e-4, 0.02, 1.28, 7.0, 9.0, 60.0, 25_000.0] {
        let counts = input(json!([{"rate": mean * 1e4, "weight": 1}]), 2000);
        assert_poisson(&format!("mean {mean}"), &counts, mean);
    }
}

#[test]
fn drive_is_independent_between_neurons_steps_and_entries() {
    let counts = input(json!([{"rate": 30_000, "weight": 1}, {"rate": 30_000, "weight": 1}]), 1000);
    assert_poisson("the sum of two", &counts, 6.0);
    for apart in [1, 2, 16, 256, NEURONS, 2 * NEURONS] {
        assert_independent(
            &format!("{apart} apart"),
            counts.iter().copied().zip(counts[apart..].iter().copied()),
        );
    }
}

#[test]
fn drive_changes_at_the_very_step() {
    let rate = json!({"times": [0, 0.45, 0.7, 0.8], "values": [2e5, 0, 5e5, 1e5]});
    let counts = input(json!([{"rate": rate, "weight": 1, "start": 0.2, "stop": 1.0}]), 12);
    let means = [0.0, 0.0, 20.0, 20.0, 20.0, 0.0, 0.0, 50.0, 10.0, 10.0, 0.0, 0.0];
    for (step, (counts, mean)) in (1..).zip(counts.chunks(NEURONS).zip(means)) {
        assert_poisson(&format!("step {step}"), counts, f64::max(mean, 1e-20));
    }
}

#[test]
fn drive_that_becomes_a_current_moves_the_voltage_one_step_later() {
    for (model, first_moved) in [("iaf_psc_delta", 6), ("iaf_psc_exp", 7), ("iaf_psc_alpha", 7)] {
        let keys = json!({"model": model, "poisson": [{"rate": 1e6, "weight": 1, "start": 0.5}]});
        let samples = run_alone(&network(json!({"populations": [with(meters(1), keys)]})), 1, 10).samples;
        assert_eq!(samples.iter().find(|sample| sample.value != 0.0).unwrap().step, first_moved, "{model}");
    }
}

#[test]
fn a_drawn_drive_weight_stays_with_its_neuron() {
    let of = |weight: Json| input(json!([{"rate": 1e6, "weight": weight}]), 2);
    let (counts, weighted) = (of(json!(1)), of(json!({"uniform": {"min": -1, "max": 3}})));
    let weights: Vec<f64> = weighted.iter().zip(counts).map(|(sum, count)| sum / count).collect();
    let (first, second) = weights.split_at(NEURONS);
    assert!(first.iter().zip(second).all(|(a, b)| (a - b).abs() < 1e-12));
    assert_follows("weights", first.iter().copied(), |x| ((x + 1.0) / 4.0).clamp(0.0, 1.0));
}

#[test]
fn a_source_fires_in_each_step_by_chance() {
    let (size, steps, chance) = (3001, 5000, 0.05);
    let source =
        |name: &str| json!({"name": name, "size": size, "model": "poisson_source", "params": {"rate": 500}});
    let spikes = run_alone(&network(json!({"populations": [source("A"), source("B")]})), 2, steps).spikes;
    let (mut trains, mut by_step) = (vec![vec![0]; 2 * size], vec![0; steps as usize]);
    for spike in spikes {
        trains[spike.neuron as usize].push(spike.step);
        by_step[spike.step as usize - 1] += 1;
    }
    assert_counts_follow("spikes in a step", by_step, Binomial::new(chance, 2 * size as u64).unwrap());
    let counts = trains.iter().map(|train| train.len() as u64 - 1);
    assert_counts_follow("spikes of a neuron", counts, Binomial::new(chance, steps.into()).unwrap());
    // The run's end would cut long intervals short, so take only the early ones.
    let intervals =
        trains.iter().flat_map(|train| train.windows(2).take(150)).map(|two| (two[1] - two[0]).into());
    assert_counts_follow("intervals", intervals, Geometric::new(chance).unwrap());
}

#[test]
fn a_source_keeps_its_schedule_from_rare_to_certain() {
    let params = json!({"rate": {"times": [1, 2, 3], "values": [10_000, 0, 0.5]}, "stop": 500});
    let source = json!({"name": "A", "size": 5000, "model": "poisson_source", "params": params});
    let spikes = run_alone(&network(json!({"populations": [source]})), 3, 6000).spikes;
    for (steps, chance) in [(1..11, 0.0), (11..21, 1.0), (21..31, 0.0), (31..5001, 5e-5), (5001..6001, 0.0)] {
        let seen = spikes.iter().filter(|spike| steps.contains(&spike.step)).count();
        assert_count(&format!("steps {steps:?}"), seen, 5000 * steps.len(), chance);
    }
}
