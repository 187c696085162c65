//! The parameters of the built-in learning rules.
//!
//! The kernels of those rules take one value of each parameter. If synapses differ in one, they follow the same rule as equations.

use ranvier_plasticity::{Allowed, RULES, RuleParameter, RuleValues};

use super::columns;
use crate::error::Result;
use crate::node::Node;
use crate::{LARGEST, Network, RUNAWAY_FACTOR, TraceRule, Value};

/// The life of a trace is counted in steps, which bounds its time constant.
const MOST_TAU_STEPS: f64 = 1e6;

/// A built-in rule as one projection has it.
pub(super) struct GivenRule {
    /// Of a parameter that differs between synapses, it has the value that is furthest from 0.
    pub rule: TraceRule,
    /// All parameters, if any of them is drawn or listed.
    pub by_synapse: Option<Vec<(String, Value)>>,
}

/// The `rule`th of the [`RULES`] for a `projection` whose `greatest` initial weight is given, and whose targets have these time constants.
pub(super) fn given_rule(
    projection: Node,
    rule: usize,
    network: &Network,
    [tau_minus_ms, tau_minus_triplet_ms]: [f64; 2],
    greatest: f64,
) -> Result<GivenRule> {
    let (mut params, mut values, mut differs) = (Vec::new(), Vec::new(), false);
    for &RuleParameter { name, default, allowed } in RULES[rule].parameters {
        let with_unit = |node| if name == "Wmax" { like_weight(node, projection) } else { node };
        let plain = projection.get("params").and_then(|params| params.get(name));
        let (furthest, value) = match plain.filter(|it| !it.json.is_object() && !it.json.is_array()) {
            Some(node) => (number(with_unit(node), allowed, network)?, None),
            None => match columns::given(projection, name, with_unit)? {
                Some(given) => {
                    let ((holds, wanted), [least, most]) = (condition(allowed, network), given.extremes);
                    given.check(name, holds, &wanted)?;
                    if least < 0.0 && most > 0.0 {
                        let fix = "give the synapses of each sign a projection of their own";
                        return given.node.refuse(format!("{name} has both signs"), fix);
                    }
                    if least < most && !default.is_finite() {
                        return given.node.refuse(
                            format!("{name} is one limit for all these synapses"),
                            "give one number",
                        );
                    }
                    differs |= given.is_listed || least < most;
                    (if least < 0.0 { least } else { most }, Some(given.value))
                }
                None if default.is_finite() => (default, None),
                None => (RUNAWAY_FACTOR * if greatest > 0.0 { greatest } else { 1.0 }, None),
            },
        };
        params.push((name.to_owned(), furthest));
        values.push((name.to_owned(), value.unwrap_or(Value::Constant(furthest))));
    }
    let rule = TraceRule {
        rule,
        params: RuleValues(params),
        tau_minus_ms,
        tau_minus_triplet_ms,
        passes: Default::default(),
    };
    Ok(GivenRule { rule, by_synapse: differs.then_some(values) })
}

/// A `bound` may have a unit if the weight of its `projection` has one, which is checked against the receptor.
pub(super) fn like_weight<'a>(bound: Node<'a>, projection: Node) -> Node<'a> {
    let unit = projection.get("weight").and_then(Node::written_unit);
    unit.map_or(bound, |unit| bound.with_dimension(unit.dimension, true))
}

/// A value that has to be one number, of the kind that is `allowed`.
pub(super) fn number(node: Node, allowed: Allowed, network: &Network) -> Result<f64> {
    if node.json.is_object() || node.json.is_array() {
        let fix = "give one number; where it has to differ, use several projections or populations";
        return node.refuse("all synapses of a projection learn with the same value of this", fix);
    }
    let (holds, wanted) = condition(allowed, network);
    node.number_that(|x| holds(x) && x.abs() <= LARGEST, &wanted)
}

/// The test of whether a number is `allowed`, and the words for such a number.
fn condition(allowed: Allowed, network: &Network) -> (impl Fn(f64) -> bool, String) {
    let longest_ms = MOST_TAU_STEPS * network.dt_ms;
    let holds = move |x: f64| match allowed {
        Allowed::TimeConstant => x > 0.0 && x <= longest_ms,
        Allowed::Positive => x > 0.0,
        Allowed::NotNegative => x >= 0.0,
        Allowed::NotZero => x != 0.0,
    };
    let wanted = match allowed {
        Allowed::TimeConstant => &format!("a time above 0 and up to {longest_ms} ms"),
        Allowed::Positive => "a number above 0",
        Allowed::NotNegative => "a number of 0 or more",
        Allowed::NotZero => "a number other than 0",
    };
    (holds, wanted.to_owned())
}
