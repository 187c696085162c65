//! Pins the numerics. If this fails, stores made before the change cannot be resumed after it.
//! Where that is meant, raise `NUMERICS_VERSION` and run `UPDATE_EXPECT=1 cargo test -p ranvier-engine golden`.

use std::collections::BTreeMap;

use expect_test::expect_file;
use ranvier_engine::{NUMERICS_VERSION, synapse_digest};
use ranvier_model::Digest;

use crate::ensemble::run_alone;
use crate::specimen::{dense_specimen, grouped_specimen, specimen};
use crate::synapses;

#[test]
fn the_numerics_are_those_of_this_version() {
    let folder = tempfile::tempdir().unwrap();
    let (network, seed) = (specimen(folder.path()), 0x0123_4567_89ab_cdef);
    let name = |neuron| &network.populations[network.population_of(neuron)].name;
    let mut digests = BTreeMap::<String, (usize, Digest)>::new();
    let mut add = |label: String, item: Digest| {
        let (count, digest) = digests.entry(label).or_default();
        (*count, *digest) = (*count + 1, *digest + item);
    };
    for synapse in synapses(&network, seed) {
        add(format!("synapses {}->{}", name(synapse.source), name(synapse.target)), synapse_digest(&synapse));
    }
    let run = run_alone(&network, seed, 1000);
    for spike in &run.spikes {
        add(format!("spikes {}", name(spike.neuron)), Digest::of_spikes([spike]));
    }
    for (at, byte) in (0..).zip(run.state_bytes()) {
        add("state bytes".into(), Digest::of(&[at, byte.into()]));
    }
    let lines = digests.iter().map(|(label, (count, digest))| format!("{label:22} {count:7} {digest}\n"));
    expect_file!["golden.txt"]
        .assert_eq(&format!("numerics {NUMERICS_VERSION}\n{}", String::from_iter(lines)));
}

#[test]
fn bands_groups_and_replacements_are_those_of_this_version() {
    let lines = [("dense", dense_specimen()), ("grouped", grouped_specimen())].map(|(name, network)| {
        format!("{name:8} {}\n", synapses(&network, 1).iter().map(synapse_digest).sum::<Digest>())
    });
    expect_file!["golden_wiring.txt"].assert_eq(&format!("numerics {NUMERICS_VERSION}\n{}", lines.concat()));
}
