//! Step numbers beyond 2³¹, which no test could reach by running.

use std::slice;

use ranvier_engine::{Config, CpuEngine, Engine};
use ranvier_model::{Answer, Query, Spike, Step, SynapseChoice};
use serde_json::{Value as Json, json};

use crate::{network, with};

/// The spikes and weights of 9 s that begin at the step `start` with the state of time 0, with steps counted from there.
fn after(start: Step, synapses: &Json) -> (Vec<Spike>, Answer) {
    let train = |steps: &[Step]| Vec::from_iter(steps.iter().map(|step| start + step));
    let times = [train(&[110, 130, 3990, 4001, 8800]), train(&Vec::from_iter((20..8900).step_by(37)))];
    let wire = json!({"source": "pre", "target": "cells", "rule": "all_to_all", "weight": 40});
    let own = json!({"equations": "w : 1; da/dt = -a/(20*ms) : 1; db/dt = -b/(30*ms) : 1",
        "on_pre": "a += 1; w -= b + V_m_post/volt", "on_post": "b += 1; w += a", "weights": {"min": 0, "max": 500}});
    let network = network(json!({"dt": 1, "synapse_models": {"own": own},
        "populations": [
            {"name": "cells", "size": 2, "model": "iaf_psc_exp", "params": {"I_e": [500, 800]}},
            {"name": "pre", "size": 2, "model": "spike_source", "params": {"times": times}}],
        "projections": [with(wire, synapses.clone())]}));
    let all = 0..network.neuron_count();
    let build =
        |step| CpuEngine::build(network.clone(), 1, slice::from_ref(&all), &Config::default(), step).unwrap();
    let (mut engine, mut fired) = (build(start), Vec::new());
    if start > 0 {
        engine.load(&build(0).save(slice::from_ref(&all))).unwrap();
    }
    engine.advance(start + 9000, &mut fired).unwrap();
    fired.iter_mut().for_each(|spike| spike.step -= start);
    (fired, engine.read(&Query::Weights(SynapseChoice::default())).unwrap())
}

#[test]
fn synapses_learn_the_same_at_any_step_number() {
    for model in ["stdp_synapse", "stdp_triplet_synapse", "own"] {
        for delay in [json!(0), json!(3), json!({"uniform": {"min": 1, "max": 9}})] {
            let synapses = json!({"synapse_model": model, "delay": delay});
            let expected = after(0, &synapses);
            assert!(expected.0.len() > 1000);
            for start in [(1 << 31) - 4000, 4_294_000_000] {
                assert!(after(start, &synapses) == expected, "{synapses} from the step {start}");
            }
        }
    }
}
