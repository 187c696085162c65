//! Parts of populations: slices and lists of indices.

use serde_json::Value as Json;

use super::space;
use crate::error::Result;
use crate::node::Node;
use crate::{Population, Positions, View, schema, syntax};

/// The population that a part is chosen from.
#[derive(Clone, Copy)]
pub(super) struct Whole<'a> {
    pub size: u32,
    pub positions: Option<&'a Positions>,
}

impl<'a> Whole<'a> {
    pub fn of(population: &'a Population) -> Self {
        Self { size: population.neurons.len() as u32, positions: population.positions.as_ref() }
    }
}

impl View {
    /// Reads what Python would have between square brackets, for a population of this `size`: `10:50`, `::2` or `3,17`.
    pub fn parse(text: &str, size: u32) -> Result<Self> {
        let number = |word: &str| word.trim().parse::<i64>().map_or_else(|_| Json::from(word), Json::from);
        let tree = match text.contains(':') {
            true => {
                let given =
                    schema::SLICE.iter().zip(text.splitn(3, ':')).filter(|(_, word)| !word.is_empty());
                given.map(|(key, word)| (*key, number(word))).collect()
            }
            false => text.split(',').map(number).collect(),
        };
        view(Node::root(&tree), Whole { size, positions: None })
    }

    /// Reads a mask in JSON, and gives the neurons of a `population` that lie inside it, if there are any.
    pub fn parse_region(text: &str, population: &Population) -> Result<Option<Self>> {
        region(Node::root(&syntax::parse_json(text)?), population.positions.as_ref())
    }
}

/// A table's `neurons`. `None` if that is all of them.
pub(super) fn chosen(table: Node, whole: Whole) -> Result<Option<View>> {
    Ok(table.optional("neurons", |node| view(node, whole))?.filter(|view| view.size() < whole.size))
}

/// The `neurons` that a table has to have.
pub(crate) fn part_of(table: Node, population: &Population) -> Result<View> {
    view(table.require("neurons")?, Whole::of(population))
}

pub(super) fn view(node: Node, Whole { size, positions }: Whole) -> Result<View> {
    if is_region(node) {
        let empty = || node.refuse("no neuron lies in this region", "enlarge it, or move its anchor");
        return region(node, positions)?.map_or_else(empty, Ok);
    }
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

/// Whether a part is given as a mask in space.
pub(crate) fn is_region(node: Node) -> bool {
    schema::MASKS.iter().any(|name| node.get(name).is_some())
}

fn region(node: Node, positions: Option<&Positions>) -> Result<Option<View>> {
    let Some(positions) = positions else {
        return node.refuse(
            "this is a region, and the population has no positions",
            "give it some, or give a slice",
        );
    };
    let indices = positions.within(&space::mask(node, positions.dimensions)?);
    Ok((!indices.is_empty()).then(|| View::listed(indices)))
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
