//! Constants and distributions.

use std::ops::RangeInclusive;

use super::indices;
use crate::error::Result;
use crate::node::Node;
use crate::{Distribution, Family, LARGEST, NeuronValue, Value, schema};

/// Beyond these the quantiles of a gamma distribution would be slow or inexact.
pub(super) const GAMMA_SHAPES: RangeInclusive<f64> = 0.05..=1e4;

/// A number or a distribution, for anything but neurons.
pub(crate) fn value(node: Node) -> Result<Value> {
    match value_of_neurons(node)? {
        Value::Drawn(Distribution { draw: 1.., .. }) => {
            node.refuse("only a value of neurons has a \"draw\"", "remove it")
        }
        value => Ok(value),
    }
}

/// A number or a distribution, which may say which `draw` is meant.
pub(super) fn value_of_neurons(node: Node) -> Result<Value> {
    let value = if node.json.is_object() {
        let (name, table) = node.choice("distribution", schema::DISTRIBUTIONS)?;
        let draw = table.optional("draw", |draw| draw.whole(0..=u32::MAX.into()))?.unwrap_or(0) as u32;
        match distribution(name, table.table(schema::distribution(name))?)? {
            Value::Drawn(drawn) => Value::Drawn(Distribution { draw, ..drawn }),
            constant => constant,
        }
    } else {
        Value::Constant(node.number_that(|_| true, "a number or a distribution")?)
    };
    let (least, greatest) = value.extremes();
    if !(least >= -LARGEST && greatest <= LARGEST) {
        let fix = match node.get("lognormal") {
            Some(_) => "note that \"mean\" and \"std\" are those of the logarithm",
            None => "check the units, which are ms, mV, pA and pF",
        };
        return node.refuse(format!("this can be larger than {LARGEST:e}"), fix);
    }
    Ok(if least == greatest { Value::Constant(least) } else { value })
}

/// "is 3" or "can be 3", for a message about a value's `extreme`.
pub(super) fn reaches(value: &Value, extreme: f64) -> String {
    match value {
        Value::Constant(x) => format!("is {x}"),
        _ => format!("can be {}", (extreme * 1e4).round() / 1e4),
    }
}

/// A value, a list with a number for each of so many neurons, or one of those with exceptions.
pub(crate) fn neuron_value(node: Node, size: u32) -> Result<NeuronValue> {
    by_neuron(node, size, &value_of_neurons)
}

/// The same for a `key` that has to lie within `allowed`, which a message calls `wanted`.
pub(super) fn neuron_value_within(
    node: Node,
    size: u32,
    key: &str,
    allowed: RangeInclusive<f64>,
    wanted: &str,
) -> Result<NeuronValue> {
    let read = |node: Node| {
        let value = value_of_neurons(node)?;
        let (bound, extreme) = match value.extremes() {
            (least, _) if least < *allowed.start() => ("min", least),
            (_, greatest) if greatest > *allowed.end() => ("max", greatest),
            _ => return Ok(value),
        };
        let how = if node.json.is_object() { format!("give a {bound:?} that is") } else { "make it".into() };
        node.refuse(format!("{key} {}", reaches(&value, extreme)), format!("{how} {wanted}"))
    };
    by_neuron(node, size, &read)
}

/// Whether a value of neurons is anything but one number or one distribution.
pub(super) fn is_by_neuron(node: Node) -> bool {
    node.json.is_array() || schema::EXCEPTIONS.iter().any(|key| node.get(key).is_some())
}

/// The value of so many neurons. Each number and each distribution in it has to pass `read`.
pub(super) fn by_neuron(node: Node, size: u32, read: &dyn Fn(Node) -> Result<Value>) -> Result<NeuronValue> {
    if !is_by_neuron(node) {
        return read(node).map(NeuronValue::Common);
    }
    if node.json.is_object() {
        let all = by_neuron(node.table(schema::EXCEPTIONS)?.require("all")?, size, read)?;
        return with_exceptions(all, node, size, &|node, size| by_neuron(node, size, read));
    }
    let numbers = node.each(|item| item.number().and_then(|number| read(item).map(|_| number)))?;
    if numbers.len() != size as usize {
        let problem = format!("there are {} numbers for {size} neurons", numbers.len());
        return node.refuse(problem, "give one for each neuron, or a single number for all");
    }
    Ok(NeuronValue::of_numbers(numbers))
}

/// A `value` of so many neurons, with those in the `except` of a `table`. `read` gives each for the size of its part.
pub(super) fn with_exceptions(
    mut value: NeuronValue,
    table: Node,
    size: u32,
    read: &dyn Fn(Node, u32) -> Result<NeuronValue>,
) -> Result<NeuronValue> {
    for exception in table.table(schema::EXCEPTIONS)?.each_of("except", |it| it.table(schema::EXCEPTION))? {
        let part = indices::part(exception.require("neurons")?, size)?;
        value.set(size, &part, &read(exception.require("value")?, part.size())?);
    }
    Ok(value)
}

fn distribution(name: &str, table: Node) -> Result<Value> {
    let bound = |key, default| match name {
        "uniform" => table.require(key)?.number(),
        _ => Ok(table.optional(key, Node::number)?.unwrap_or(default)),
    };
    let (min, max) = (bound("min", f64::NEG_INFINITY)?, bound("max", f64::INFINITY)?);
    if min > max {
        return table.refuse(format!("min ({min}) is above max ({max})"), "swap them");
    }
    if name == "uniform" {
        return Ok(Value::uniform(min, max));
    }

    // `clip` gives NEST's `max` and `min`, which is a choice of model and no measured gain. It is off because
    // draws then pile up on the bounds. Turn it on where the model that you copy clips
    // (journal/exact-laws.md).
    let clip = table.optional("clip", Node::flag)?.unwrap_or(false);
    if clip && [min, max] == Distribution::UNBOUNDED {
        return table.refuse("there is no bound to clip at", "give a \"min\" or a \"max\"");
    }
    let (value, misses) = match unbounded(name, table)? {
        Value::Constant(x) if clip => (Value::Constant(x.clamp(min, max)), false),
        Value::Constant(x) => (Value::Constant(x), !(min..=max).contains(&x)),
        Value::Drawn(whole) if clip => (Value::Drawn(Distribution { clip: [min, max], ..whole }), false),
        Value::Drawn(whole) => {
            let cut = Distribution { bounds: [min, max], ..whole };
            (Value::Drawn(cut), min == max || cut.is_out_of_reach())
        }
    };
    if misses {
        let is_negative = table.optional("negative", Node::flag)?.unwrap_or(false);
        let fix = match name != "normal" && is_negative != (max <= 0.0) {
            true => "the bounds apply to the signed value, and \"negative\": true makes it negative",
            false => "widen the bounds, or check the sign of the mean",
        };
        return table.refuse(format!("nothing can be drawn between min ({min}) and max ({max})"), fix);
    }
    Ok(value)
}

/// A distribution with its `scale` and `offset`, before any bounds.
fn unbounded(name: &str, table: Node) -> Result<Value> {
    let factor =
        |node: Node| node.number_that(|x| x.abs() <= LARGEST, &format!("a number within ±{LARGEST:e}"));
    let offset = table.optional("offset", factor)?.unwrap_or(0.0);
    // `negative` mirrors a family that is never below 0, and has no gain to measure. It is off so that a
    // family means what its name says. Turn it on for inhibitory currents (journal/exact-laws.md).
    let sign = if table.optional("negative", Node::flag)? == Some(true) { -1.0 } else { 1.0 };
    // The unit belongs to the mean if that is a mean of the draws, and else to the scale.
    let has_mean = matches!(name, "normal" | "exponential");
    let (table, of_scale) =
        if has_mean { (table, table.without_unit()) } else { (table.without_unit(), table) };
    let needs_unit = of_scale.unit.is_some_and(|unit| !unit.takes_plain_numbers);
    if needs_unit && table.get("scale").is_none() && !table.was_run {
        let fix = "give it a scale with their unit, in the form \"1*UNIT\"";
        return table.refuse("it is not clear in which unit these draws are", fix);
    }
    let scale = sign * of_scale.optional("scale", factor)?.unwrap_or(1.0);
    let std = || table.require("std")?.number_that(|std| std >= 0.0, "a standard deviation of 0 or more");
    let moved =
        |family| Value::Drawn(Distribution { negative: scale < 0.0, offset, ..Distribution::of(family) });
    let gamma = |shape, scale| match scale {
        0.0 => Value::Constant(offset),
        _ => moved(Family::Gamma { shape, scale }),
    };
    Ok(match name {
        "normal" => match (offset + scale * table.require("mean")?.number()?, scale.abs() * std()?) {
            (mean, 0.0) => Value::Constant(mean),
            (mean, std) if !(mean + std).is_finite() => Value::Constant(f64::INFINITY),
            (mean, std) => Value::Drawn(Distribution::of(Family::Normal { mean, std })),
        },
        "lognormal" => match (table.require("mean")?.number()?, std()?) {
            (mean, std) if std == 0.0 || scale == 0.0 => Value::Constant(offset + scale * libm::exp(mean)),
            (mean, std) => moved(Family::Lognormal { mean: mean + libm::log(scale.abs()), std }),
        },
        "exponential" => {
            let wanted = "a mean of 0 or more, and \"negative\": true for negative draws";
            gamma(
                1.0,
                scale.abs() * table.require("mean")?.number_that(|x| (0.0..=LARGEST).contains(&x), wanted)?,
            )
        }
        _ => gamma(
            table
                .require("shape")?
                .number_that(|it| GAMMA_SHAPES.contains(&it), "a number from 0.05 to 10000")?,
            scale.abs(),
        ),
    })
}
