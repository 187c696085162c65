//! A projection's delays.

use super::value::{reaches, value};
use crate::error::Result;
use crate::node::Node;
use crate::{Distribution, MAX_DELAY_STEPS, Network, Value};

pub(super) fn delay(node: Node, network: &Network) -> Result<Value> {
    let mut delay = value(node)?;
    check_delays(node, &delay, delay.extremes(), network)?;
    // Many draws lie on a clipping bound. If that were halfway between two steps, the last bit of a division
    // would decide where they all go.
    if let Value::Drawn(Distribution { clip, .. }) = &mut delay {
        *clip = clip.map(|ms| if ms.is_finite() { on_grid(ms, network) } else { ms });
    }
    Ok(delay)
}

pub(super) fn on_grid(delay_ms: f64, network: &Network) -> f64 {
    f64::from(network.round_to_steps(delay_ms)) * network.dt_ms
}

pub(super) fn check_delays(
    node: Node,
    delay: &Value,
    (shortest, longest): (f64, f64),
    network: &Network,
) -> Result<()> {
    let dt = network.dt_ms;
    let is_drawn = node.json.is_object() && node.get("list").is_none();
    let [floor, ceiling] = if is_drawn { ["a \"min\" of ", "a \"max\" of "] } else { [""; 2] };
    // A delay of 0 is meant. A tiny one is more likely in the wrong unit.
    let begins_at_0 = shortest == 0.0 || matches!(delay, Value::Drawn(Distribution { bounds: [0.0, _], .. }));
    if network.round_to_steps(shortest) == 0 && !begins_at_0 {
        let problem = format!("a delay {} ms, which rounds to 0 steps of {dt} ms", reaches(delay, shortest));
        return node
            .refuse(problem, format!("give {floor}exactly 0 or at least {} ms, or shorten dt", dt / 2.0));
    }
    if network.round_to_steps(longest) > MAX_DELAY_STEPS {
        let problem = format!("a delay {} ms, more than {MAX_DELAY_STEPS} steps", reaches(delay, longest));
        let limit_ms = network.time_ms(MAX_DELAY_STEPS);
        return node.refuse(problem, format!("give {ceiling}at most {limit_ms} ms, or lengthen dt"));
    }
    Ok(())
}
