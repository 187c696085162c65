//! Parts of populations: by their indices, or by a region in space.

use serde_json::Value as Json;

use super::{indices, space};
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
    indices::part(node, size)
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
