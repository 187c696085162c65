//! Drives, currents and sources for random models.

use proptest::collection::vec;
use proptest::option::weighted;
use proptest::prelude::*;
use proptest::sample::select;
use serde_json::{Value as Json, json};

use super::{Spread, parts};

/// A rate or a current that is at most `peak`: steady, piecewise, sampled or oscillating.
fn signal(peak: f64, dt: f64) -> impl Strategy<Value = Json> {
    (0..8, 1.0..60.0f64, [Spread::seldom(), Spread::seldom()]).prop_map(move |(kind, ms, [spread, other])| {
        let level = |share: f64| spread.between(share * peak, share * peak / 2.0);
        match kind {
            0 | 1 => json!({"times": [0, ms, 2.0 * ms], "values": [level(1.0), 0, level(0.5)]}),
            2 => json!({"interval": ms.round() * dt, "values": [level(0.5), level(1.0), 0, peak]}),
            3 => json!({"sine": {"offset": level(0.4), "amplitude": level(0.5), "frequency": 1000.0 / ms,
                "phase": other.between(30.0, 300.0)}}),
            _ => level(1.0),
        }
    })
}

/// A table with a `rate`, and perhaps a `start` and a `stop`.
fn timed_rate(hz: impl Strategy<Value = f64>, dt: f64) -> impl Strategy<Value = Json> {
    let rate = hz.prop_flat_map(move |hz| signal(hz, dt));
    (rate, weighted(0.3, (0.0..20.0, 5.0..200.0))).prop_map(|(rate, span)| match span {
        Some((start, length)) => json!({"rate": rate, "start": start, "stop": start + length}),
        None => json!({"rate": rate}),
    })
}

/// Some of these tables are for a part of their population.
fn for_any_neurons(table: impl Strategy<Value = Json>) -> impl Strategy<Value = Json> {
    (table, weighted(0.3, parts::view())).prop_map(|(mut table, view)| {
        view.inspect(|view| table["neurons"] = json!(view));
        table
    })
}

pub fn drive(dt: f64, weight: impl Strategy<Value = f64>) -> impl Strategy<Value = Json> {
    for_any_neurons((timed_rate(100.0..5000.0, dt), weight, Spread::seldom()).prop_map(
        |(mut drive, weight, spread)| {
            drive["weight"] = spread.between(weight, 1.5 * weight);
            drive
        },
    ))
}

/// It does not begin before 10 ms, so that it cannot keep a neuron from firing in the first step.
pub fn current(dt: f64) -> impl Strategy<Value = Json> {
    let noise = (Spread::seldom(), 1..30u32, any::<bool>()).prop_map(move |(spread, steps, is_held)| {
        let (std, ms) = (spread.between(100.0, 300.0), f64::from(steps) * dt);
        match is_held {
            true => json!({"gaussian": {"std": std, "interval": ms}}),
            false => json!({"ornstein_uhlenbeck": {"std": std, "tau": ms}}),
        }
    });
    let amplitude = (-100.0..400.0).prop_flat_map(move |pa| signal(pa, dt));
    for_any_neurons(
        (amplitude, weighted(0.3, noise), 10.0..80.0, prop_oneof![1 => Just(0.0), 20 => dt..50.0]).prop_map(
            |(amplitude, noise, start, length): (_, _, f64, f64)| {
                let mut current = json!({"amplitude": amplitude, "start": start, "stop": start + length});
                noise.into_iter().for_each(|noise| current["noise"] = noise);
                current
            },
        ),
    )
}

pub fn poisson_source(dt: f64) -> impl Strategy<Value = Json> {
    let hz = prop_oneof![9 => 5.0..200.0, 1 => Just(1000.0 / dt)];
    (super::size(), timed_rate(hz, dt)).prop_map(
        |(size, params)| json!({"size": size.min(300), "model": "poisson_source", "params": params}),
    )
}

pub fn renewal_source(dt: f64) -> impl Strategy<Value = Json> {
    let kinds = select(&[("gamma_source", "order"), ("refractory_source", "dead_time")][..]);
    (super::size(), timed_rate(5.0..200.0, dt), kinds, Spread::seldom()).prop_map(
        |(size, mut params, (model, key), spread)| {
            params[key] = spread.between(3.0, 0.5);
            json!({"size": size.min(300), "model": model, "params": params})
        },
    )
}

/// Some of its spikes are fired twice or three times in their step.
pub fn spike_source(dt: f64) -> impl Strategy<Value = Json> {
    let train = vec((1..(100.0 / dt) as u32, select(&[1, 1, 1, 1, 2, 3][..])), 0..6);
    (vec(train, 1..20), select(&[0.0, 0.4][..])).prop_map(move |(trains, early)| {
        let times = |&(step, repeats): &(u32, usize)| vec![(f64::from(step) - early) * dt; repeats];
        let times: Vec<Json> = trains.iter().map(|train| train.iter().flat_map(times).collect()).collect();
        json!({"size": trains.len(), "model": "spike_source", "params": {"times": times}})
    })
}
