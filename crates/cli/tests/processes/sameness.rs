//! The first promise: who computes what changes no spike and no synapse.

use proptest::prelude::*;
use proptest::sample::select;
use ranvier_model::arbitrary;

use crate::lab::{Lab, results};

fn assert_all_give_the_same(lab: &Lab, duration_ms: f64, layouts: impl IntoIterator<Item = String>) -> u64 {
    let reference = lab.run("reference", duration_ms, "");
    let read = |store: &str| ["spikes", "voltages"].map(|what| lab.stdout(&format!("{what} {store}")));
    let events = read("reference");
    for (index, layout) in layouts.into_iter().enumerate() {
        let store = format!("store-{index}");
        assert_eq!(results(&lab.run(&store, duration_ms, &layout)), results(&reference), "with {layout}");
        assert!(read(&store) == events, "readers see other events with {layout}");
    }
    reference["spikes"].as_u64().unwrap()
}

fn assert_layouts_agree(layouts: impl IntoIterator<Item = String>) {
    assert!(assert_all_give_the_same(&Lab::new(), 120.0, layouts) > 500);
}

#[test]
fn any_rank_count_with_either_exchange() {
    let both = |ranks| ["direct", "group"].map(|exchange| format!("--ranks {ranks} --exchange {exchange}"));
    // Left to itself, the plan may leave ranks idle on so small a model.
    assert_layouts_agree([1, 2, 3, 7, 32].into_iter().flat_map(both).map(|it| it + " --placement area"));
}

#[test]
fn any_placement_and_pattern() {
    let patterns = |placement| {
        ["hub", "mesh"]
            .map(|pattern| format!("--ranks 7 --exchange group --placement {placement} --pattern {pattern}"))
    };
    assert_layouts_agree(["auto", "area", "interleaved"].into_iter().flat_map(patterns));
}

#[test]
fn any_window_length() {
    assert_layouts_agree([0.7, 7.3, 60.0, 1000.0].map(|window| format!("--ranks 3 --window {window}")));
}

#[test]
fn any_thread_count_and_synapse_mode() {
    let both =
        |threads| ["stored", "drawn"].map(|mode| format!("--ranks 2 --threads {threads} --synapses {mode}"));
    assert_layouts_agree([1, 3].into_iter().flat_map(both));
}

#[test]
fn sockets_in_place_of_shared_memory() {
    let options =
        |exchange| format!("--ranks 7 --placement interleaved --exchange {exchange} --no-shared-memory");
    assert_layouts_agree(["direct", "group"].map(options));
}

#[test]
fn ranks_below_relays() {
    assert_layouts_agree(["--ranks 70 --placement area --window 25".to_owned()]);
}

#[test]
fn another_seed_gives_other_spikes_and_synapses() {
    let lab = Lab::new();
    assert_ne!(lab.run("a", 50.0, "")["spike_digest"], lab.run("b", 50.0, "--seed 2")["spike_digest"]);
    assert_ne!(lab.stdout("synapses model --digest"), lab.stdout("synapses model --digest --seed 2"));
}

#[test]
fn synapses_for_any_rank_count() {
    let lab = Lab::new();
    let synapses = |ranks| {
        let mut rows: Vec<_> =
            lab.stdout(&format!("synapses model --ranks {ranks}")).lines().map(String::from).collect();
        rows.sort_unstable();
        (lab.stdout(&format!("synapses model --ranks {ranks} --digest")), rows)
    };
    let reference = synapses(1);
    assert_eq!(reference.1.len() - 1, lab.run("store", 1.0, "--ranks 3")["synapses"]);
    for ranks in [2, 3, 7, 32] {
        assert!(synapses(ranks) == reference, "{ranks} ranks have other synapses");
    }
}

pub fn layouts() -> impl Strategy<Value = String> {
    let ranks = select(&[2, 3, 7, 32][..]);
    let exchange = select(&["direct", "group"][..]);
    let placement = select(&["area", "interleaved"][..]);
    let synapses = select(&["stored", "drawn"][..]);
    (ranks, exchange, placement, synapses, 1..=2, 3..70).prop_map(
        |(ranks, exchange, placement, synapses, threads, window)| {
            format!(
                "--ranks {ranks} --exchange {exchange} --placement {placement} --synapses {synapses} \
             --threads {threads} --window {window}"
            )
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, max_shrink_iters: 32, ..ProptestConfig::default() })]

    #[test]
    fn generated_models(model in arbitrary::model(), layouts in [layouts(), layouts()], pause_ms in 1..60u32) {
        let lab = Lab::with_model(&model.to_json());
        // The first store changes hands on the way.
        lab.run("store-0", pause_ms.into(), &layouts[1]);
        assert_all_give_the_same(&lab, 60.0, layouts);
        for variable in &model.check().unwrap().recorded_variables()[1..] {
            let read = |store| lab.stdout(&format!("samples {store} {variable}"));
            prop_assert!(read("store-0") == read("reference") && read("store-1") == read("reference"), "{variable}");
        }
        prop_assert_eq!(lab.stdout("synapses model --digest --ranks 7"), lab.stdout("synapses model --digest"));
    }
}
