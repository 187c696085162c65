//! The shipped models are valid, and as large as `examples/README.md` says.

use std::path::Path;

use ranvier_model::Model;

#[test]
fn examples_have_their_stated_sizes() {
    let examples = [
        ("microcircuit.json", 77_169, 298_880_968.0),
        ("brunel.toml", 12_500, 15_625_000.0),
        ("coba.toml", 4_000, 320e3),
        ("cobahh.toml", 4_000, 320e3),
        ("adex.toml", 10_000, 5e6),
        ("fly-neuron.toml", 10_200, 1.12e6),
        ("hpc-benchmark.toml", 11_250, 126_562_500.0),
        ("song.toml", 1_001, 1e3),
        ("vogels.toml", 10_000, 2e6),
        ("interneurons.toml", 500, 54_940.0),
        ("bursts.toml", 20_000, 100e6),
        ("sparse.toml", 100_000, 2e6),
        ("halvard-small.json", 128_000, 256e6),
        ("halvard-medium.json", 1_000_000, 10e9),
        ("halvard-full.json", 8_000_000, 80e9),
    ];
    for (file, neurons, synapses) in examples {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples").join(file);
        let network = Model::load(&path).unwrap().check().unwrap();
        let total: f64 = network.projections.iter().map(|all| network.expected_synapses(all)).sum();
        assert_eq!(network.neuron_count(), neurons, "{file}");
        assert!((total / synapses - 1.0).abs() < 1e-6, "{file} has {total} synapses");
    }
}

#[test]
fn the_documented_model_and_its_error_are_real() {
    let page = include_str!("../../../../docs/model-format.md");
    let text = page.split("```").find_map(|block| block.strip_prefix("toml")).unwrap();
    Model::from_toml(text).unwrap().check().unwrap();
    let misspelt = text.replace("source = \"thalamus\"", "source = \"talamus\"");
    assert!(page.contains(&Model::from_toml(&misspelt).unwrap().check().unwrap_err().to_string()));
}

#[test]
fn the_documented_equations_and_their_error_are_real() {
    let page = include_str!("../../../../docs/equations.md");
    let mut blocks = page.split("```").filter_map(|block| block.strip_prefix("toml"));
    let text = blocks.next().unwrap();
    Model::from_toml(text).unwrap().check().unwrap();
    let misspelt = text.replace("-g / tau_syn", "-g / tau_sin");
    assert!(page.contains(&Model::from_toml(&misspelt).unwrap().check().unwrap_err().to_string()));
    let with_lists = format!("{text}[neuron_models.lists]{}", blocks.next().unwrap());
    Model::from_toml(&with_lists).unwrap().check().unwrap();
}
