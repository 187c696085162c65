//! What a projection's `source` or `target` names: a population, a part of one, or a union of those.

use std::collections::{BTreeMap, HashMap};

use super::view::{self, Whole};
use crate::error::{ModelError, Result};
use crate::node::Node;
use crate::{End, Network, Overlap, View, schema};

/// A set of neurons. They count in the model's order, however they were written.
pub(crate) struct Assembly {
    /// By population.
    pub members: BTreeMap<usize, End>,
    pub size: u32,
    /// Whether each neuron was written once, and in that order.
    pub is_as_written: bool,
}

impl Assembly {
    pub fn read(node: Node, network: &Network, indices: &HashMap<&str, usize>) -> Result<Self> {
        let read = |node: Node| member(node, network, indices);
        let written = if node.json.is_array() { node.each(read)? } else { vec![read(node)?] };
        if written.is_empty() {
            return node.refuse("there are no neurons to connect", "give at least one population");
        }
        let is_as_written = written.windows(2).all(|pair| {
            let [(first, before), (second, after)] = [&pair[0], &pair[1]];
            (first, before.span().end) <= (second, after.span().start)
        });

        let mut by_population = BTreeMap::<usize, Vec<View>>::new();
        written
            .into_iter()
            .for_each(|(population, view)| by_population.entry(population).or_default().push(view));
        let views: Vec<_> =
            by_population.into_iter().map(|(population, views)| (population, union(views))).collect();
        let size = views.iter().map(|(_, view)| view.size()).sum();
        let spread = views.iter().map(|(_, view)| view.span().len() as u32).sum();
        let (mut members, mut before) = (BTreeMap::new(), 0);
        for (population, view) in views {
            let end = End { view, before, size, spread };
            before = end.own().end;
            members.insert(population, end);
        }
        Ok(Self { members, size, is_as_written })
    }

    /// Whether it is all of one population.
    pub fn is_whole(&self, network: &Network) -> bool {
        self.members.iter().all(|(&at, end)| *end == End::whole(network.populations[at].neurons.len() as u32))
    }

    /// The neurons that these sources have in common with `targets`.
    pub fn overlap(&self, targets: &Self) -> Overlap {
        if self.members == targets.members {
            return Overlap::whole(self.size);
        }
        let shared =
            self.members.iter().filter_map(|(population, own)| Some((own, targets.members.get(population)?)));
        Overlap::of(shared.flat_map(|(sources, targets)| {
            let both = sources.positions(&targets.view.span());
            both.filter_map(|source| {
                Some([source, targets.before + targets.view.position(sources.index(source))?])
            })
        }))
    }
}

fn member(node: Node, network: &Network, indices: &HashMap<&str, usize>) -> Result<(usize, View)> {
    let name = match node.json {
        json if json.is_object() => node.table(schema::PART)?.require("population")?,
        json if json.is_string() => node,
        _ => {
            return node.expected("the name of a population, or a table with \"population\" and \"neurons\"");
        }
    };
    let Some(&population) = indices.get(name.text()?) else {
        let names: Vec<_> = network.populations.iter().map(|all| all.name.as_str()).collect();
        return Err(name.blame(ModelError::unknown("population", name.text()?, &names)));
    };
    let whole = Whole::of(&network.populations[population]);
    Ok((population, view::chosen(node, whole)?.unwrap_or(View::slice(0..whole.size, 1))))
}

fn union(mut views: Vec<View>) -> View {
    if views.len() == 1 {
        return views.remove(0);
    }
    View::of_any(views.iter().flat_map(View::indices).collect())
}
