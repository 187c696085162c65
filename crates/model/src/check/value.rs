//! Constants and distributions.

use crate::error::Result;
use crate::node::Node;
use crate::{Value, schema};

/// Far beyond any physiology, and far from overflow in the products that are made of it.
pub(super) const LARGEST: f64 = 1e15;

/// Drawing again would take 10^15 tries to pass a bound this many standard deviations out.
const FARTHEST_BOUND_STDS: f64 = 8.0;

pub(crate) fn value(node: Node) -> Result<Value> {
    let value = if node.json.is_object() {
        match node.choice("distribution", schema::DISTRIBUTIONS)? {
            ("uniform", table) => uniform(table.table(schema::UNIFORM)?)?,
            ("normal", table) => gaussian(table.table(schema::NORMAL)?, false)?,
            (_, table) => gaussian(table.table(schema::LOGNORMAL)?, true)?,
        }
    } else {
        Value::Constant(node.number_that(|_| true, "a number or a distribution")?)
    };
    let (least, greatest) = value.extremes();
    if !(least >= -LARGEST && greatest <= LARGEST) {
        let fix = match value {
            Value::Lognormal { .. } => "note that \"mean\" and \"std\" are those of the logarithm",
            _ => "check the units, which are ms, mV, pA and pF",
        };
        return node.refuse(format!("this can be larger than {LARGEST:e}"), fix);
    }
    Ok(value)
}

/// "is 3" or "can be 3", for a message about a value's `extreme`.
pub(super) fn reaches(value: &Value, extreme: f64) -> String {
    match value {
        Value::Constant(x) => format!("is {x}"),
        _ => format!("can be {}", (extreme * 1e4).round() / 1e4),
    }
}

fn uniform(table: Node) -> Result<Value> {
    let (min, max) = (table.require("min")?.number()?, table.require("max")?.number()?);
    if min > max {
        return table.refuse(format!("min ({min}) is above max ({max})"), "swap them");
    }
    Ok(if min == max { Value::Constant(min) } else { Value::Uniform { min, max } })
}

fn gaussian(table: Node, logarithmic: bool) -> Result<Value> {
    let mean = table.require("mean")?.number()?;
    let std = table.require("std")?.number_that(|std| std >= 0.0, "a standard deviation of 0 or more")?;
    let min = table.optional("min", Node::number)?.unwrap_or(f64::NEG_INFINITY);
    let max = table.optional("max", Node::number)?.unwrap_or(f64::INFINITY);
    let negative = table.optional("negative", Node::flag)?.unwrap_or(false);
    if min > max {
        return table.refuse(format!("min ({min}) is above max ({max})"), "swap them");
    }

    let drawn_at = |stds: f64| match (logarithmic, negative) {
        (false, _) => mean + stds * std,
        (true, false) => libm::exp(mean + stds * std),
        (true, true) => -libm::exp(mean - stds * std),
    };
    let misses = drawn_at(FARTHEST_BOUND_STDS) < min || drawn_at(-FARTHEST_BOUND_STDS) > max;
    if misses || (min == max && std > 0.0) {
        let fix = match logarithmic && (negative != (max <= 0.0)) {
            true => "the bounds apply to the signed value, and \"negative\": true makes it negative",
            false => "widen the bounds, or check the sign of the mean",
        };
        return table.refuse(format!("nothing can be drawn between min ({min}) and max ({max})"), fix);
    }

    Ok(if std == 0.0 {
        Value::Constant(drawn_at(0.0))
    } else if logarithmic {
        Value::Lognormal { mean, std, min, max, negative }
    } else {
        Value::Normal { mean, std, min, max }
    })
}
