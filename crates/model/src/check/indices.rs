//! Parts of a population that are given by the indices of their neurons: slices, lists and booleans.

use crate::error::Result;
use crate::node::Node;
use crate::{View, schema};

pub(super) fn part(node: Node, size: u32) -> Result<View> {
    if node.json.is_array() {
        return listed(node, size);
    }
    if !node.json.is_object() {
        return node.expected("a list of indices, or a slice such as {\"start\": 0, \"stop\": 50}");
    }
    node.table(schema::SLICE)?;
    let whole = |key, least: u32, most: u32, default| {
        Ok(node.optional(key, |it| it.whole(least.into()..=most.into()))?.map_or(default, |x| x as u32))
    };
    let (start, stop) = (whole("start", 0, size - 1, 0)?, whole("stop", 1, size, size)?);
    if stop <= start {
        let problem = format!("the slice from {start} to {stop} has no neurons");
        return node.refuse(problem, "give a stop above the start: the neuron at the stop is left out");
    }
    Ok(View::slice(start..stop, whole("step", 1, u32::MAX, 1)?))
}

/// The indices at which a list of booleans is true. `None` if this is no such list.
pub(super) fn masked(node: Node, size: u32) -> Result<Option<Vec<u32>>> {
    if !node.json[0].is_boolean() {
        return Ok(None);
    }
    let mask = node.each(Node::flag)?;
    if mask.len() != size as usize {
        let problem = format!("the mask has {} entries for {size} neurons", mask.len());
        return node.refuse(problem, "give one for each neuron, or give indices");
    }
    Ok(Some((0..size).filter(|&index| mask[index as usize]).collect()))
}

fn listed(node: Node, size: u32) -> Result<View> {
    let indices = masked(node, size)?.map_or_else(|| ascending(node, size), Ok)?;
    if indices.is_empty() {
        return node.refuse("no neurons are chosen", "give at least one index");
    }
    Ok(View::listed(indices))
}

fn ascending(node: Node, size: u32) -> Result<Vec<u32>> {
    let mut previous = None;
    node.each(|item| {
        let index = item.whole(0..=u64::from(size) - 1)? as u32;
        match previous.replace(index) {
            Some(previous) if previous >= index => item.refuse(
                format!("{index} comes after {previous}"),
                "give each index once, and in ascending order",
            ),
            _ => Ok(index),
        }
    })
}
