//! Cutting a projection into tiles and bands leaves no trace in its statistics, and the vector kernels make
//! the synapses that the plain definition does.

use proptest::prelude::*;
use ranvier_engine::{Instructions, Method, synapse_digest, synapses_by};
use ranvier_model::{Digest, Network, Synapse, arbitrary};
use serde_json::{Value as Json, json};
use statrs::distribution::{Binomial, ContinuousCDF, LogNormal, Normal, Uniform};

use crate::specimen::{dense_specimen, grouped_specimen, specimen};
use crate::statistics::{assert_count, assert_counts_follow, assert_follows, assert_independent};
use crate::{projection, synapses, with};

fn assert_kernels_match_definition(network: &Network, seed: u64) {
    let digest = |method| {
        let (mut count, mut digest) = (0, Digest::default());
        let add = |synapse| (count, digest) = (count + 1, digest + synapse_digest(&synapse));
        synapses_by(network, seed, 0..network.neuron_count(), method, add).unwrap();
        (count, digest)
    };
    let defined = digest(Method::Definition);
    for instructions in [Instructions::Best, Instructions::Avx2, Instructions::Portable] {
        assert_eq!(digest(Method::Kernels(instructions)), defined, "{instructions:?}");
    }
}

proptest! {
    #[test]
    fn kernels_make_the_defined_synapses_of_generated_networks(model in arbitrary::model(), seed: u64) {
        assert_kernels_match_definition(&model.check().unwrap(), seed);
    }
}

#[test]
fn kernels_make_the_defined_synapses_of_a_large_network() {
    let folder = tempfile::tempdir().unwrap();
    for network in [specimen(folder.path()), dense_specimen(), grouped_specimen()] {
        assert_kernels_match_definition(&network, 1);
    }
}

/// So dense that the common delays get a band each, and with a tail that does not.
fn dense(keys: Json) -> Vec<Synapse> {
    let delay = json!({"normal": {"mean": 1.5, "std": 0.75, "min": 0.05}});
    let weight = json!({"normal": {"mean": 0, "std": 1}});
    let wire = json!({"rule": {"fixed_total_number": TOTAL}, "delay": delay, "weight": weight});
    synapses(&projection(SIZE, None, with(wire, keys)), 7)
}

const SIZE: u32 = 3000;
const TOTAL: u64 = 1_800_000;

fn share_through(delay_steps: u32) -> f64 {
    let normal = Normal::new(15.0, 7.5).unwrap();
    (normal.cdf(f64::from(delay_steps) + 0.5) - normal.cdf(0.5)) / normal.sf(0.5)
}

/// For each source, how many of its synapses `counted` picks.
fn by_source(all: &[Synapse], counted: impl Fn(&Synapse) -> bool) -> Vec<u64> {
    let mut counts = vec![0; SIZE as usize];
    all.iter().filter(|synapse| counted(synapse)).for_each(|synapse| counts[synapse.source as usize] += 1);
    counts
}

#[test]
fn the_rows_of_one_source_are_independent() {
    let all = dense(json!({}));
    assert_eq!(all.len() as u64, TOTAL);
    // Any stretch of targets and any delay will do, since none may stand out.
    let row = |targets: std::ops::Range<u32>, delay: u32| {
        by_source(&all, |synapse| targets.contains(&synapse.target) && synapse.delay_steps == delay)
    };
    for delay in [1, 2, 14, 15, 28, 29, 30, 31, 32, 40] {
        let share = (share_through(delay) - share_through(delay - 1)) * 1024.0 / f64::from(SIZE * SIZE);
        let own = row(0..1024, delay);
        assert_counts_follow(&format!("delay {delay}"), own.clone(), Binomial::new(share, TOTAL).unwrap());
        for (what, other) in [("delay", row(0..1024, delay + 1)), ("tile", row(1024..2048, delay))] {
            let pairs = own.iter().zip(other).map(|(&own, other)| (own as f64, other as f64));
            assert_independent(&format!("delay {delay} and the next {what}"), pairs);
        }
    }
}

#[test]
fn the_delays_of_one_source_are_independent() {
    for keys in [
        json!({}),
        json!({"allow_autapses": false}),
        json!({"rule": {"fixed_indegree": 600}}),
        json!({"rule": {"fixed_outdegree": 600}}),
        json!({"rule": {"pairwise_bernoulli": 0.2}}),
    ] {
        // Ordered by target and weight, neighbours have no reason to have alike delays.
        let mut all = dense(keys.clone());
        all.sort_by(|a, b| {
            (a.source, a.target).cmp(&(b.source, b.target)).then(a.weight.total_cmp(&b.weight))
        });
        let delays: Vec<f64> = all.iter().map(|synapse| synapse.delay_steps.into()).collect();
        assert_follows(&keys.to_string(), delays.clone(), |steps| share_through(steps.max(0.0) as u32));
        for apart in [1, 2, 16] {
            let pairs = delays.chunks_exact(2 * apart).map(|chunk| (chunk[0], chunk[apart]));
            assert_independent(&format!("{keys}, {apart} apart"), pairs);
        }
        let with_delay =
            |of: fn(&Synapse) -> f64| all.iter().map(move |it| (f64::from(it.delay_steps), of(it)));
        assert_independent(&format!("weights of {keys}"), with_delay(|synapse| synapse.weight));
        assert_independent(&format!("targets of {keys}"), with_delay(|synapse| synapse.target.into()));
    }
}

/// More delays than can have a band each, and a tail so steep that it is drawn through its logarithm.
#[test]
fn the_band_of_the_rest_goes_on_where_the_single_delays_end() {
    let (even, skewed) = (Uniform::new(0.05, 40.0).unwrap(), LogNormal::new(1.0, 0.6).unwrap());
    let cases: [(Json, &dyn Fn(f64) -> f64); 2] = [
        (json!({"uniform": {"min": 0.05, "max": 40}}), &|ms| even.cdf(ms)),
        (json!({"lognormal": {"mean": 1, "std": 0.6}}), &|ms| skewed.cdf(ms)),
    ];
    for (delay, cdf) in cases {
        let keys = json!({"rule": {"fixed_total_number": TOTAL}, "delay": delay});
        let mut counts = [0; 1000];
        for synapse in synapses(&projection(900, Some(1000), keys), 8) {
            counts[synapse.delay_steps as usize] += 1;
        }
        for (steps, count) in (0..).zip(counts) {
            let [from, to] = [-0.5, 0.5].map(|half| cdf((f64::from(steps) + half) * 0.1));
            assert_count(&format!("{steps} steps of {delay}"), count, TOTAL as usize, to - from);
        }
    }
}

/// The synapses that make a total exact are a large share of a small tile, where a bias in them would show.
#[test]
fn the_lengths_of_a_small_tile_are_multinomial() {
    for (sources, total) in [(2, 9), (5, 40), (3, 400)] {
        let keys =
            json!({"rule": {"fixed_total_number": total}, "delay": {"uniform": {"min": 0.05, "max": 0.3}}});
        let network = projection(sources, Some(2), keys);
        let draws: Vec<_> = (0..4000).map(|seed| synapses(&network, seed)).collect();
        assert!(draws.iter().all(|all| all.len() as u64 == total));
        for (source, delay, share) in [(0, 1, 0.4), (sources - 1, 3, 0.2)] {
            let count = |all: &Vec<Synapse>| {
                all.iter().filter(|it| (it.source, it.delay_steps) == (source, delay)).count() as u64
            };
            let law = Binomial::new(share / f64::from(sources), total).unwrap();
            assert_counts_follow(&format!("{total} from {sources}"), draws.iter().map(count), law);
        }
    }
}
