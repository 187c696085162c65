//! What a valid model resolves to.

use ranvier_model::{
    Dynamics, Iaf, Model, Network, NeuronValue, PscShape, Rule, Span, SpikeTrains, Trace, Value, View,
    Waveform,
};

use crate::edited;

pub fn network(overrides: &str) -> Network {
    edited(overrides).and_then(|model| model.check()).unwrap_or_else(|error| panic!("{overrides}: {error}"))
}

pub fn iaf(network: &Network, population: usize) -> &Iaf {
    match &network.populations[population].dynamics {
        Dynamics::Iaf(iaf) => iaf,
        other => panic!("{other:?}"),
    }
}

#[test]
fn what_is_left_out_is_as_in_nest() {
    let text = r#"{"populations": [{"name": "a", "size": 1e6, "model": "iaf_psc_alpha"}]}"#;
    let network = Model::from_json(text).unwrap().check().unwrap();
    let Iaf { params: p, initial_v_m_mv, .. } = iaf(&network, 0).clone();
    let given = [p.c_m_pf, p.tau_m_ms, p.tau_syn_ex_ms, p.tau_syn_in_ms, p.t_ref_ms, p.i_e_pa];
    assert_eq!(given, [250.0, 10.0, 2.0, 2.0, 2.0, 0.0].map(NeuronValue::constant));
    let voltages = [p.e_l_mv, p.v_reset_mv, p.v_th_mv, p.v_min_mv, initial_v_m_mv];
    assert_eq!(voltages, [-70.0, -70.0, -55.0, f64::NEG_INFINITY, -70.0].map(NeuronValue::constant));
    assert_eq!((network.dt_ms, network.neuron_count(), network.projections.len()), (0.1, 1_000_000, 0));
    assert!(network.populations[0].record_spikes);
}

#[test]
fn times_fall_on_the_right_steps() {
    let network = network("");
    let span = |hz, steps| Span { waveform: Waveform::Steady(NeuronValue::constant(hz)), steps };
    assert_eq!(iaf(&network, 0).drives[0].rate_hz, [span(8000.0, 1..1001), span(9000.0, 2001..3001)]);
    assert_eq!(iaf(&network, 0).currents[0].amplitude_pa[0].steps, 4..8);
    assert_eq!(network.populations[3].dynamics, Dynamics::PoissonSource(vec![span(120.0, 7001..7101)]));
    assert_eq!(
        network.populations[4].dynamics,
        Dynamics::SpikeSource(SpikeTrains::new(vec![vec![1, 3, 11], vec![]]))
    );
    let shortest: Vec<_> = network.projections.iter().map(|all| *network.delay_steps(all).start()).collect();
    assert_eq!(shortest, [1, 2, 3000, 10, 1]);
}

#[test]
fn choices_reach_the_network() {
    let network = network("");
    assert_eq!(network.rate_limit_hz, Some(300.0));
    assert_eq!(iaf(&network, 1).shape, PscShape::Delta { refractory_input: true });
    let trace = |neurons, interval_steps| Trace {
        variable: "V_m".into(),
        unit: "mV".into(),
        neurons,
        interval_steps,
    };
    assert_eq!(network.populations[0].traces, [trace(vec![2, 7], 5)]);
    assert_eq!(network.populations[1].traces, [trace(vec![80, 81], 1)]);
    assert!(!network.populations[1].record_spikes);
    assert_eq!(network.projections[3].rule, Rule::FixedTotalNumber(1000));
    assert!(network.projections[1].weight.extremes().1 < 0.0);
}

#[test]
fn the_same_neurons_are_the_same_view() {
    let chosen = |model: &Model| iaf(&model.check().unwrap(), 0).currents[0].neurons.clone();
    let model = |neurons: &str| edited(&format!("populations.0.currents.0.neurons={neurons}")).unwrap();
    for neurons in
        ["[10, 13, 16]", r#"{"start": 10, "stop": 17, "step": 3}"#, r#"{"start": 10, "stop": 19, "step": 3}"#]
    {
        assert_eq!(chosen(&model(neurons)), Some(View::slice(10..17, 3)));
    }
    assert_eq!(chosen(&model(r#"{"stop": 80}"#)), None);
    assert_eq!(
        chosen(&model(r#"{"start": 20, "stop": 40}"#).scaled(0.5).unwrap()),
        Some(View::slice(10..20, 1))
    );
    assert!(model("[1, 2, 7]").scaled(2.0).unwrap_err().problem.contains("cannot be scaled"));
}

#[test]
fn bans_are_kept_only_where_they_matter() {
    let allowed: Vec<_> =
        network("").projections.iter().map(|all| (all.allow_autapses, all.allow_multapses)).collect();
    assert_eq!(allowed[..3], [(false, false), (true, true), (true, true)]);
}

#[test]
fn a_distribution_without_width_is_a_constant() {
    let table = [
        (r#"{"normal": {"mean": 3, "std": 0, "min": 3}}"#, 3.0),
        (r#"{"uniform": {"min": 2, "max": 2}}"#, 2.0),
        (r#"{"lognormal": {"mean": 0, "std": 0, "negative": true}}"#, -1.0),
        (r#"{"gamma": {"shape": 2, "scale": 0, "offset": 4}}"#, 4.0),
        (r#"{"normal": {"mean": -9, "std": 1, "min": 0, "clip": true}}"#, 0.0),
    ];
    for (weight, constant) in table {
        let network = network(&format!("projections.0.weight={weight}"));
        assert_eq!(network.projections[0].weight, Value::Constant(constant));
    }
}

#[test]
fn edge_cases_are_valid() {
    let table = [
        "projections=null",
        "projections=[]",
        "projections.*.rule.fixed_indegree=0; projections.*.rule.pairwise_bernoulli=0",
        "projections.0.rule.fixed_indegree=79",
        "projections.0.rule=one_to_one",
        r#"projections.0.rule={"fixed_total_number": 6320}"#,
        "projections.2.rule.fixed_outdegree=1000",
        "projections.0.delay=6500",
        r#"projections.0.delay={"normal": {"mean": 10, "std": 0.5}}"#,
        r#"projections.0.weight={"normal": {"mean": 0, "std": 1, "min": 6}}"#,
        r#"projections.0.weight={"lognormal": {"mean": 0, "std": 1, "min": -1}}"#,
        "populations.0.params.t_ref=0; populations.0.params.tau_m=2",
        "populations.0.initial.V_m=0",
        "populations.0.poisson.0.rate=0; populations.0.currents.0.stop=0.3",
        "populations.0.currents.0.stop=1e30",
        "populations.thalamus.params.rate=10000",
        "dt=0.01; populations.thalamus.params.rate=1e5",
    ];
    for overrides in table {
        network(overrides);
    }
}

#[test]
fn a_projection_does_not_get_the_stream_of_another_by_its_place() {
    let refusal = |overrides| edited(overrides).unwrap().check().err().map(|error| error.to_string());
    assert!(refusal("projections.0.stream=1").is_some_and(|it| it.contains("projection 0 has too")));
    assert_eq!(refusal("projections.0.stream=1; projections.1.stream=1"), None);
    let certain = "projections.0.stream=1; projections.0.rule=all_to_all; projections.0.weight=1; projections.0.delay=1";
    assert_eq!(refusal(certain), None);
    let only_values = r#"projections.0.stream=1; projections.1.stream={"weight": 5}"#;
    assert!(refusal(only_values).is_some_and(|it| it.contains("projection 0 has too")));
}

#[test]
fn only_what_synapses_draw_can_have_a_stream() {
    let with = |table: &str| {
        edited(&format!(r#"projections.0.weight={{"uniform": {{"min": 1, "max": 2}}}}; projections.0.delay=1; projections.0.stream={table}"#)).unwrap()
    };
    let refusal = |table| with(table).check().unwrap_err().to_string();
    assert!(refusal(r#"{"U": 1}"#).contains(r#"these synapses have no "U" to draw"#));
    assert!(refusal(r#"{"weights": 1}"#).contains(r#""weight""#));
    assert!(refusal(r#"{"delay": -1}"#).contains("a whole number"));
    assert_eq!(with(r#"{"pairs": 9, "delay": 1}"#).differences(&with("9")), [""; 0]);
    let [difference] = &with(r#"{"weight": 1}"#).differences(&with(r#"{"weight": 2}"#))[..] else { panic!() };
    assert!(difference.contains("from the stream 1, not"), "{difference}");
}
