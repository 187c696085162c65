//! Overrides, scaling, and the comparison of their results with the original.

use ranvier_model::{Model, Network, Rule};

use crate::meaning::network;
use crate::{cases, edited};

const DIFFERENCES: &str = r#"
populations.*.params.I_e=5
populations.V1/E.params.I_e is 5, not 100
populations.V1/I.params.I_e is 5, not 0
populations.L2.3.params.I_e is 5, not 0

populations.V1/?.params.V_th=-50
populations.V1/E.params.V_th is -50, not -55
populations.V1/I.params.V_th is -50, not -55

populations.L2.3.size=2
populations.L2.3.size is 2, not 1

populations.2.model=iaf_psc_exp
populations.L2.3.model is iaf_psc_exp, not iaf_psc_alpha

populations.*.poisson.0.rate=7
populations.V1/E.poisson is 7 Hz from 0 to 300 ms with weight 20, not 8000 Hz from 0 to 100 ms then 9000 Hz from 200 to 300 ms with weight 20

populations.t*.record.spikes=false
populations.thalamus.record.spikes is false, not true

projections.*->V1/I.weight=.25
projections.thalamus->V1/I.weight is 0.25, not 0.5
projections.V1/E->V1/I.weight is 0.25, not 0.1

projections.1.source=[{"population": "V1/I", "neurons": [2, 4, 6]}, "V1/E"]
projections.1 is V1/E+V1/I[2:7:2]->V1/E, not V1/I->V1/E
projections.V1/E+V1/I[2:7:2]->V1/E.allow_autapses is false, not true

projections.*.weight.normal.mean=90
projections.V1/E->V1/E.weight is normal(mean 90, std 8, min 0), not normal(mean 80, std 8, min 0)

projections.*.rule.fixed_outdegree=5
projections.thalamus->V1/I.rule is fixed_outdegree 5, not fixed_outdegree 4

projections.2.source=cue
projections.2 is cue->V1/I, not thalamus->V1/I

projections=[]
the number of projections is 0, not 5

name=other; rate_limit=null; populations.*.params.C_m=2.5e2; projections.1.allow_autapses=true
"#;

#[test]
fn overrides_change_what_they_name_and_no_more() {
    let original = edited("").unwrap();
    for (overrides, expected) in cases(DIFFERENCES) {
        assert_eq!(edited(overrides).unwrap().differences(&original).join("\n"), expected, "{overrides}");
    }
    assert_eq!(edited("dt=0.05").unwrap().differences(&original)[0], "dt is 0.05, not 0.1");
}

#[test]
fn a_difference_hides_no_other() {
    let original = edited("").unwrap();
    for first in ["projections.0.synapse_model=tsodyks2_synapse", "projections.0.target=V1/I"] {
        let found = edited(&format!("{first}; projections.0.delay=7.5; projections.1.delay=8.5")).unwrap();
        let found = found.differences(&original).join("\n");
        assert!(found.contains("delay is 7.5") && found.contains("delay is 8.5"), "{found}");
    }
}

fn indegrees(network: &Network) -> Vec<f64> {
    let each = network.projections.iter();
    each.map(|all| network.expected_synapses(all) / network.populations[all.target].neurons.len() as f64)
        .collect()
}

#[test]
fn scaling_keeps_indegrees_while_there_are_partners() {
    let scaled = |factor| edited("").unwrap().scaled(factor).and_then(|model| model.check());
    let half = scaled(0.5).unwrap();
    let sizes: Vec<_> = half.populations.iter().map(|all| all.neurons.len()).collect();
    assert_eq!(sizes, [40, 10, 1, 5, 1]);
    assert_eq!(indegrees(&half)[..4], indegrees(&network(""))[..4]);

    let tenth = scaled(0.1).unwrap();
    assert_eq!(tenth.projections[0].rule, Rule::FixedIndegree(7));
    assert_eq!(tenth.projections[1].rule, Rule::PairwiseBernoulli(1.0));
    assert!([0.0, -1.0, f64::NAN, 1e300].into_iter().all(|factor| scaled(factor).is_err()));
}

/// A population of 1,000 neurons, with one part of it wired to another.
fn wired_parts(source: &str, target: &str, rule: &str) -> Model {
    let text = format!(
        r#"populations = [{{ name = "a", size = 1000, model = "iaf_psc_exp" }}]
        [[projections]]
        source = {{ population = "a", neurons = {{ {source} }} }}
        target = {{ population = "a", neurons = {{ {target} }} }}
        rule = "{rule}"
        weight = 1
        delay = 1"#
    );
    Model::from_toml(&text).unwrap()
}

#[test]
fn scaling_keeps_interleaved_slices_apart() {
    for factor in [0.25, 0.01, 2.0, 3.0] {
        let model = wired_parts("step = 2", "start = 1, step = 2", "one_to_one");
        let network = model.scaled(factor).unwrap().check().unwrap();
        let ends = network.ends(&network.projections[0]);
        let size = network.neuron_count();
        assert!(ends.sources.view.indices().eq((0..size).step_by(2)), "{factor}");
        assert!(ends.targets.view.indices().eq((1..size).step_by(2)), "{factor}");
    }
}

#[test]
fn scaling_refuses_to_make_autapses_where_there_could_be_none() {
    for model in [
        wired_parts("stop = 999", "start = 1", "one_to_one"),
        wired_parts("stop = 1", "start = 1", "all_to_all"),
    ] {
        assert!(model.scaled(0.25).unwrap_err().problem.contains("themselves"));
    }
}

#[test]
fn a_mask_chooses_neurons_if_it_has_an_entry_for_each() {
    let traced = |mask: &[bool]| edited(&format!("populations.0.record.V_m.neurons={mask:?}"))?.check();
    let mut mask = [false; 80];
    (mask[3], mask[17]) = (true, true);
    assert_eq!(traced(&mask).unwrap().populations[0].traces[0].neurons, [3, 17]);
    assert!(traced(&mask[..20]).unwrap_err().problem.contains("20 entries for 80 neurons"));
}

#[test]
fn scaling_keeps_the_share_of_the_neurons_whose_weights_are_recorded() {
    let record =
        serde_json::json!({"weights": {"targets": {"stop": 20}}, "histogram": {"sources": {"start": 32}}});
    let wire = serde_json::json!({"source": "E", "target": "E", "rule": "all_to_all", "weight": 1, "delay": 1,
        "synapse_model": "stdp_synapse", "record": record});
    let cells = serde_json::json!({"name": "E", "size": 40, "model": "iaf_psc_exp"});
    let model =
        ranvier_model::Model::from_tree(serde_json::json!({"populations": [cells], "projections": [wire]}))
            .unwrap();
    for (factor, sizes) in [(0.25, [5, 2]), (2.0, [40, 16])] {
        let network = model.scaled(factor).unwrap().check().unwrap();
        let records = &network.projections[0].stdp().unwrap().records;
        assert_eq!([records[0].targets.size(), records[1].sources.size()], sizes);
    }
}

#[test]
fn a_pattern_passes_over_the_projections_whose_synapses_lack_the_key() {
    let learning = "projections.0.synapse_model=stdp_synapse; projections.0.weight=1";
    for assignment in ["learning=false", "params.lambda=0.02", "record.histogram.bins=3"] {
        let [all, first] =
            ["*", "0"].map(|which| edited(&format!("{learning}; projections.{which}.{assignment}")));
        assert_eq!(all.unwrap(), first.unwrap(), "{assignment}");
    }
}
