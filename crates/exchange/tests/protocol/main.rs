//! The state machine, with frames passed by hand.

mod frames;
mod plans;
mod values;

use ranvier_model::{Model, Network, Step};

/// Populations of the given sizes, and projections given as source, target and delay.
///
/// The neurons have delta synapses, so a projection's lookahead is its delay.
fn network(sizes: &[u32], projections: &[(usize, usize, Step)]) -> Network {
    let populations = sizes.iter().enumerate().map(
        |(index, size)| serde_json::json!({"name": format!("p{index}"), "size": size, "model": "iaf_psc_delta"}),
    );
    let projections = projections.iter().map(|(source, target, delay)| {
        serde_json::json!({
            "source": format!("p{source}"), "target": format!("p{target}"),
            "rule": {"fixed_indegree": 100}, "weight": 0.1, "delay": delay,
        })
    });
    let (populations, projections) = (Vec::from_iter(populations), Vec::from_iter(projections));
    let tree = serde_json::json!({"name": "test", "dt": 1.0, "populations": populations, "projections": projections});
    Model::from_tree(tree).unwrap().check().unwrap()
}
