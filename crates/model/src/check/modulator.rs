//! The neurons whose spikes reach all synapses of a projection, as through NEST's volume transmitter.

use std::collections::{HashMap, HashSet};

use super::{Assembly, time};
use crate::error::Result;
use crate::node::Node;
use crate::{Ends, MAX_DELAY_STEPS, Network, Projection, Rule, Value};

const DEFAULT_DELAY_MS: f64 = 1.0;

/// The projections that bring the modulator's spikes to the targets of these `pairs`, which are those of one `node`.
pub(super) fn feeds(
    node: Node,
    pairs: &[Projection],
    network: &Network,
    indices: &HashMap<&str, usize>,
) -> Result<Vec<Projection>> {
    let is_modulated =
        pairs[0].synapse_equations().is_some_and(|it| it.compiled.events.on_modulator.is_some());
    let modulator = match (node.get("modulator"), node.get("modulator_delay")) {
        (Some(modulator), _) if is_modulated => Assembly::read(modulator, network, indices)?,
        (None, _) if is_modulated => {
            return node.refuse(
                "\"modulator\" is missing",
                "name the neurons whose spikes reach all of these synapses",
            );
        }
        (None, None) => return Ok(Vec::new()),
        (Some(given), _) | (_, Some(given)) => {
            let fix = "remove this, or give a synapse_model with on_modulator, such as stdp_dopamine_synapse";
            return given.refuse("nothing modulates these synapses", fix);
        }
    };
    let delay = node.optional("modulator_delay", |it| time::interval_steps(it, network))?;
    let delay = delay.unwrap_or(network.round_to_steps(DEFAULT_DELAY_MS).max(1));
    let (mut feeds, mut served) = (Vec::new(), HashSet::new());
    // With delays by distance, each population of the sources may have a lookahead of its own.
    for onto in pairs.iter().filter(|pair| served.insert((pair.target, network.steps_to_sums(pair)))) {
        // The synapses are behind their targets by their lookahead, so the modulator's spikes are needed that much later.
        let behind = network.steps_to_sums(onto) - onto.stdp().map_or(0, |it| it.axonal_steps);
        let steps = delay.saturating_add(behind) - network.populations[onto.target].input_lag_steps();
        if steps > MAX_DELAY_STEPS {
            let fix = format!("keep their sum below {} ms", network.time_ms(MAX_DELAY_STEPS));
            return node.refuse("the delay and the modulator_delay are too long", fix);
        }
        let delay_ms = Value::Constant(network.time_ms(steps));
        feeds.extend(modulator.members.iter().map(|(&source, sources)| Projection {
            source,
            parts: Some(Box::new(Ends {
                sources: sources.clone(),
                targets: network.ends(onto).targets,
                overlap: Default::default(),
            })),
            allow_autapses: true,
            allow_multapses: true,
            rule: Rule::FixedTotalNumber(0),
            weight: Value::Constant(0.0),
            delay_extremes_ms: delay_ms.extremes(),
            delay_ms,
            synapse: network.modulator_of(onto),
            value_streams: Default::default(),
            source_variables: Vec::new(),
            value_delay_steps: None,
            assignments: Vec::new(),
            history: None,
            ..onto.clone()
        }));
    }
    Ok(feeds)
}
