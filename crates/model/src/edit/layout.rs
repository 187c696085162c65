//! What cannot follow when a population gets another size or other positions.
//!
//! A connection list counts the neurons of its ends. And a script may have turned a region or a slice into indices or
//! into values by neuron, which it then notes in the population's `worked_out_from`.

use serde_json::{Map, Value as Json};

use crate::check::{self, Assembly};
use crate::error::Result;
use crate::node::Node;
use crate::{Model, Network, Population, View};

const NOTES: &str = "worked_out_from";
const FIX: &str = "make the model anew, as a sweep of a function does";

/// Drops a `population`'s notes about all that an override of this `path` within it replaces.
pub(super) fn forget_replaced(population: &mut Map<String, Json>, path: &[&str]) {
    let path = path.strip_suffix(&["neurons"]).unwrap_or(path);
    let is_replaced = |name: &str| name.split('.').take(path.len()).eq(path.iter().copied());
    let notes = population.get_mut(NOTES).and_then(Json::as_object_mut).into_iter().flatten();
    for names in notes.filter_map(|(_, names)| names.as_array_mut()) {
        names.retain(|name| !name.as_str().is_some_and(is_replaced));
    }
}

impl Model {
    /// Refuses a size or positions that are not as `before`, if something was worked out from one of these `sources`.
    pub(super) fn refuse_outdated(&self, before: &Self, sources: &[&str]) -> Result<()> {
        for (node, old) in self.moved_populations(before) {
            let is_changed = |source: &&&str| [**source, "size"].iter().any(|key| old[key] != node.json[key]);
            let mut names = sources.iter().filter(is_changed).flat_map(|source| noted(node.json, source));
            if let Some(name) = names.next() {
                let problem =
                    format!("its {name} has a region or a slice, which would stay with its old neurons");
                return node.refuse(problem, format!("{FIX}, or remove {NOTES}"));
            }
        }
        Ok(())
    }

    /// Refuses a size or positions that give the synapses of a list to other neurons than `before`, the input of a
    /// union twice to one, neurons to a region that had none, or an end to a slice that had none.
    pub(super) fn refuse_other_unions(&self, before: &Self) -> Result<()> {
        let moved: Vec<_> = self.moved_populations(before).collect();
        let roots = [before, self].map(|model| Node::root(&model.tree));
        let lists: Vec<_> = (0..items(&self.tree["projections"]).count())
            .filter(|&index| self.tree["projections"][index]["rule"].get("list").is_some())
            .collect();
        let has_notes = moved.iter().any(|(node, _)| node.get(NOTES).is_some());
        if moved.is_empty() || (lists.is_empty() && !has_notes) {
            return Ok(());
        }
        // What is wrong with a model by itself is left to its check.
        let [Ok(old), Ok(new)] = roots.map(check::unconnected) else { return Ok(()) };

        for (index, key) in lists.into_iter().flat_map(|index| [(index, "source"), (index, "target")]) {
            let [was, is] = [before, self].map(|model| &model.tree["projections"][index]);
            let is_kept = was["rule"] == is["rule"] && was[key] == is[key];
            if let Some(end) = roots[1].find(&format!("/projections/{index}/{key}")).filter(|_| is_kept)
                && let [Ok(was), Ok(is)] =
                    [&old, &new].map(|(network, names)| Assembly::read(end, network, names))
                && !count_alike(&was, &is)
            {
                return end.refuse("the synapses of the list would move to other neurons", FIX);
            }
        }
        for (node, _) in moved {
            let population = named(&new.0, node);
            let is_entered = |region: &Json| {
                population
                    .is_some_and(|it| matches!(View::parse_region(&region.to_string(), it), Ok(Some(_))))
            };
            if items(&node.json[NOTES]["outside"]).any(is_entered) {
                return node
                    .refuse("it would get neurons in a region of an assembly that has left it out", FIX);
            }
            if let Some(most) = node.json[NOTES]["max_size"].as_f64()
                && node.json["size"].as_f64() > Some(most)
            {
                let problem = format!(
                    "a slice that ended beyond it was taken to its end, and means other neurons once it has more than {most}"
                );
                return node.refuse(problem, FIX);
            }
            for key in noted(node.json, "overlap") {
                let inputs = node.each_of(key, Ok)?;
                let meet = |(network, _): &(Network, _), pair: [Node; 2]| share_a_neuron(network, node, pair);
                let mut pairs =
                    inputs.iter().enumerate().flat_map(|(i, &a)| inputs[..i].iter().map(move |&b| [a, b]));
                if pairs.any(|pair| are_alike(pair) && meet(&new, pair) && !meet(&old, pair)) {
                    return node.refuse("the parts of a union would overlap, and get its input twice", FIX);
                }
            }
        }
        Ok(())
    }

    /// Those with another size or other positions, each with what it was `before`.
    fn moved_populations<'a>(&'a self, before: &'a Self) -> impl Iterator<Item = (Node<'a>, &'a Json)> {
        let all = Node::root(&self.tree).each_of("populations", Ok).unwrap_or_default();
        let pairs = all.into_iter().enumerate().filter_map(|(index, node)| {
            // Most are where they were, which spares thousands of populations the search.
            let old = Some(&before.tree["populations"][index]).filter(|old| old["name"] == node.json["name"]);
            Some((node, old.or_else(|| namesake(before, node.json))?))
        });
        pairs.filter(|(node, old)| ["size", "positions"].iter().any(|key| old[key] != node.json[key]))
    }
}

fn namesake<'a>(model: &'a Model, population: &Json) -> Option<&'a Json> {
    items(&model.tree["populations"]).find(|it| it["name"] == population["name"])
}

fn noted<'a>(population: &'a Json, source: &str) -> impl Iterator<Item = &'a str> + use<'a> {
    // Earlier releases left notes about assignments that were gone.
    items(&population[NOTES][source])
        .filter_map(Json::as_str)
        .filter(|name| !name.starts_with("assignments."))
}

/// Whether each position that both have is the same neuron's.
fn count_alike(was: &Assembly, is: &Assembly) -> bool {
    let neurons = |assembly: &Assembly| -> Vec<(usize, View)> {
        assembly.members.iter().map(|(&population, end)| (population, end.view.clone())).collect()
    };
    let (mut was, mut is) = (neurons(was), neurons(is));
    let (Some((old_last, old_view)), Some((new_last, new_view))) = (was.pop(), is.pop()) else { return true };
    was == is && old_last == new_last && old_view.indices().zip(new_view.indices()).all(|(a, b)| a == b)
}

/// Whether two entries of `currents` or `poisson` differ only in their neurons.
fn are_alike([a, b]: [Node; 2]) -> bool {
    let rest = |node: Node| {
        let mut entries = node.json.as_object().cloned().unwrap_or_default();
        entries.shift_remove("neurons").map(|_| entries)
    };
    rest(a).is_some_and(|entries| Some(entries) == rest(b))
}

fn named<'a>(network: &'a Network, population: Node) -> Option<&'a Population> {
    network.populations.iter().find(|it| population.json["name"] == it.name)
}

fn share_a_neuron(network: &Network, population: Node, inputs: [Node; 2]) -> bool {
    let whole = named(network, population);
    let views = inputs.map(|input| check::part_of(input, whole?).ok());
    let [Some(a), Some(b)] = views else { return false };
    a.indices().any(|index| b.position(index).is_some())
}

fn items(list: &Json) -> impl Iterator<Item = &Json> {
    list.as_array().into_iter().flatten()
}
