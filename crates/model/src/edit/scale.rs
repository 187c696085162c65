//! A smaller or larger model for a quick test.

use ranvier_space::Arrangement;
use serde_json::Value as Json;

use crate::check::{self, Assembly};
use crate::error::{ModelError, Result};
use crate::node::Node;
use crate::rule::CandidatePairs;
use crate::{Ends, Model, Overlap, Population, Projection, Rule};

impl Model {
    /// The model with `factor` times the neurons, each receiving as many synapses as before where it can.
    ///
    /// Sizes are rounded, and at least 1. Totals, out-degrees and probabilities change so that the mean
    /// in-degree stays; it falls only where a probability would pass 1, where multapses or autapses are banned
    /// and partners run out, and under `all_to_all`. Weights, delays and drives are untouched. So rates stay
    /// about the same, while correlations grow as neurons share more input. A spike source keeps its first
    /// trains, or repeats them; traces of neurons that are gone are dropped. Slices keep their shares of their
    /// populations. A connection list, a list of indices and a list of values by neuron are errors, and so are
    /// slices that were apart and would fall together at the two ends of a projection.
    pub fn scaled(&self, factor: f64) -> Result<Self> {
        if !(factor > 0.0 && factor.is_finite()) {
            return Err(ModelError::invalid(format!("cannot scale by {factor}"), "give a factor above 0"));
        }
        let network = self.check()?;
        let old_sizes: Vec<_> = network.populations.iter().map(|all| all.neurons.len() as u64).collect();
        let grids: Vec<_> = network.populations.iter().map(|all| scaled_grid(all, factor)).collect();
        let sizes = old_sizes.iter().zip(&grids).map(|(&size, grid)| match grid {
            Some(shape) => shape.iter().copied().fold(1, u64::saturating_mul),
            None => (size as f64 * factor).round().max(1.0) as u64,
        });
        let sizes: Vec<_> = sizes.collect();
        if sizes.iter().map(|&size| size as f64).sum::<f64>() > f64::from(u32::MAX) {
            let problem = format!("scaling by {factor} gives more than {} neurons", u32::MAX);
            return Err(ModelError::invalid(problem, "give a smaller factor"));
        }

        let mut scaled = self.clone();
        for (index, &size) in sizes.iter().enumerate() {
            resize(&mut scaled.tree["populations"][index], size);
            if let Some(shape) = &grids[index] {
                scaled.tree["populations"][index]["positions"]["grid"] = shape.clone().into();
            }
            let points = Node::root(&self.tree).find(&format!("/populations/{index}/positions/points"));
            if let Some(points) = points.filter(|_| size != old_sizes[index]) {
                return points.refuse("a list of points cannot be scaled", "make a list for the new size");
            }
            if let Some(except) =
                exceptions(&self.tree["populations"][index]).filter(|_| size != old_sizes[index])
            {
                let node = Node { json: except, ..Node::root(&self.tree) };
                return node.refuse("values for some neurons cannot be scaled", "give them for the new size");
            }
            // Traces of listed neurons have been cut to the new size, and those of the first few need no change.
            let records = self.tree["populations"][index]["record"].as_object().into_iter().flatten();
            let parts = records.filter(|(key, table)| *key == "spikes" || table["neurons"].is_object());
            for key in parts
                .map(|(key, _)| format!("record/{key}"))
                .chain(["poisson", "currents", "assignments"].map(String::from))
            {
                let pointer = format!("/populations/{index}/{key}");
                scaled.resize_views(&pointer, |_| [old_sizes[index], size])?;
            }
        }
        // Slices keep their shares, so what was worked out from a size still holds.
        scaled.refuse_outdated(self, &["positions"])?;
        let resized = scaled.clone();
        let (unconnected, indices) = check::unconnected(Node::root(&resized.tree)).map_err(after_scaling)?;
        let (before, _) = check::unconnected(Node::root(&self.tree))?;
        for projection in network.projections.chunk_by(|a, b| a.number == b.number).map(|same| &same[0]) {
            let pointer = |key| format!("/projections/{}/{key}", projection.number);
            if let (Some(_), Some(rule)) =
                (projection.rule.list(), Node::root(&self.tree).find(&pointer("rule")))
            {
                return rule.refuse("a list of synapses cannot be scaled", "make a list for the new sizes");
            }
            if let Some(assignments) = Node::root(&self.tree).find(&pointer("assignments")) {
                return assignments
                    .refuse("assigned weights cannot be scaled", "give them for the new sizes");
            }
            for kind in ["weights", "histogram"] {
                for (key, population) in [("sources", projection.source), ("targets", projection.target)] {
                    let pointer = format!("/projections/{}/record/{kind}/{key}", projection.number);
                    // Listed neurons stay, as those of traces do.
                    if self.tree.pointer(&pointer).is_some_and(Json::is_object) {
                        scaled.resize_view(&pointer, [old_sizes[population], sizes[population]])?;
                    }
                }
            }
            let mut resize_end = |key| {
                scaled.resize_views(&pointer(key), |part| {
                    let index = indices[part["population"].as_str().unwrap_or_default()];
                    [old_sizes[index], sizes[index]]
                })?;
                let end = Node::root(&scaled.tree["projections"][projection.number][key]);
                Assembly::read(end, &unconnected, &indices)
            };
            if self.tree.pointer(&pointer("modulator")).is_some() {
                resize_end("modulator")?;
            }
            let (sources, targets) = (resize_end("source")?, resize_end("target")?);
            let original = Node::root(&self.tree).find(&format!("/projections/{}", projection.number));
            if let Some(original) = original.filter(|_| may_meet_itself(&projection.rule, &sources, &targets))
            {
                let end = |key| Assembly::read(original.require(key)?, &before, &indices);
                if !may_meet_itself(&projection.rule, &end("source")?, &end("target")?) {
                    return original.refuse(
                        "after scaling, the slices fall together and would connect neurons to themselves",
                        "choose another factor, or write slices for the new sizes",
                    );
                }
            }
            let written = &mut scaled.tree["projections"][projection.number];
            let overlap = if written["allow_autapses"] == false || written["symmetric"] == true {
                sources.overlap(&targets)
            } else {
                Overlap::default()
            };
            let among = CandidatePairs::new(sources.size, targets.size, &overlap);
            if check::is_spatial(Node::root(written)) {
                scale_spatial_rule(written, &network.ends(projection), among);
                continue;
            }
            for argument in written["rule"].as_object_mut().into_iter().flat_map(|rule| rule.values_mut()) {
                *argument = scaled_argument(projection, &network.ends(projection), among);
            }
        }
        scaled.check().map_err(after_scaling)?;
        scaled.refuse_other_unions(self)?;
        Ok(scaled)
    }

    /// Scales the `neurons` of the table at `pointer`, or of each table of the list there. `sizes` gives the old and
    /// the new size of a table's population.
    fn resize_views(&mut self, pointer: &str, sizes: impl Fn(&Json) -> [u64; 2]) -> Result<()> {
        let tables = match self.tree.pointer(pointer) {
            Some(Json::Array(items)) => (0..items.len()).map(|index| format!("{pointer}/{index}")).collect(),
            _ => vec![pointer.to_owned()],
        };
        for pointer in tables {
            if let Some(table) = self.tree.pointer(&pointer).filter(|table| table.get("neurons").is_some()) {
                self.resize_view(&format!("{pointer}/neurons"), sizes(table))?;
            }
        }
        Ok(())
    }

    /// Scales the choice of neurons at `pointer`, if there is one, from the `old` size of its population to the `new`.
    fn resize_view(&mut self, pointer: &str, [old, new]: [u64; 2]) -> Result<()> {
        let Some(view) = Node::root(&self.tree).find(pointer).filter(|view| !check::is_region(*view)) else {
            return Ok(());
        };
        if view.json.is_array() {
            return view
                .refuse("a list of indices cannot be scaled", "give a slice, or a list for the new size");
        }
        let given = |key| view.json.get(key).and_then(Json::as_f64).map(|x| x as u64);
        let scaled = |count: u64| (count as f64 * new as f64 / old as f64).round() as u64;
        // A slice with a step keeps its place within the step, so slices that interleave still do.
        let (start, step) = (given("start").unwrap_or(0), given("step").unwrap_or(1));
        let start = (scaled(start / step) * step + start % step).min(new - 1);
        let stop = given("stop").map(|stop| scaled(stop).max(start + 1));
        if let Some(view) = self.tree.pointer_mut(pointer) {
            view["start"] = start.into();
            // A record of a union is for populations of several sizes, so an open end stays open.
            if let Some(stop) = stop {
                view["stop"] = stop.into();
            }
        }
        Ok(())
    }
}

/// The first `except` within a part of a model.
fn exceptions(tree: &Json) -> Option<&Json> {
    match tree {
        Json::Object(table) => table.get("except").or_else(|| table.values().find_map(exceptions)),
        Json::Array(items) => items.iter().find_map(exceptions),
        _ => None,
    }
}

/// Whether a `rule` could choose a pair whose source and target are the same neuron.
fn may_meet_itself(rule: &Rule, sources: &Assembly, targets: &Assembly) -> bool {
    let overlap = sources.overlap(targets);
    if *rule == Rule::OneToOne { overlap.count_in_place(&(0..sources.size)) > 0 } else { overlap.size() > 0 }
}

/// The shape that a population's grid gets, if it lies on one. Its extent stays.
fn scaled_grid(population: &Population, factor: f64) -> Option<Vec<u64>> {
    let positions = population.positions.as_ref()?;
    let Arrangement::Grid(shape) = positions.arrangement else { return None };
    let each = libm::pow(factor, 1.0 / shape.iter().filter(|&&count| count > 1).count().max(1) as f64);
    let scaled = |&count: &u32| if count > 1 { (f64::from(count) * each).round().max(1.0) as u64 } else { 1 };
    Some(shape[..positions.dimensions].iter().map(scaled).collect())
}

/// Keeps the mean in-degree of a spatial `projection` that had the `old` ends, and now chooses `among` these pairs.
fn scale_spatial_rule(projection: &mut Json, old: &Ends, among: CandidatePairs) {
    let source_factor = among.sources as f64 / f64::from(old.sources.size);
    let target_factor = among.targets as f64 / f64::from(old.targets.size);
    if let Some(p) = projection.pointer_mut("/rule/pairwise_bernoulli").filter(|_| source_factor != 1.0) {
        *p = match p.as_str() {
            Some(formula) => format!("min(1, ({formula}\n) / {source_factor:?})").into(),
            None => (p.as_f64().unwrap_or_default() / source_factor).min(1.0).into(),
        };
    }
    if let Some(degree) = projection.pointer_mut("/rule/fixed_outdegree") {
        *degree =
            ((degree.as_f64().unwrap_or_default() * target_factor / source_factor).round() as u64).into();
    }
}

fn resize(population: &mut Json, size: u64) {
    population["size"] = size.into();
    if let Some(Json::Array(trains)) = population.pointer_mut("/params/times") {
        *trains = trains.iter().cycle().take(size as usize).cloned().collect();
    }
    let traces = population.get_mut("record").and_then(Json::as_object_mut);
    for trace in traces.into_iter().flat_map(|traces| traces.values_mut()) {
        if let Some(Json::Array(traced)) = trace.get_mut("neurons") {
            match traced.first() {
                Some(Json::Bool(_)) => traced.resize(size as usize, false.into()),
                _ => traced.retain(|index| index.as_f64() < Some(size as f64)),
            }
        }
    }
}

fn after_scaling(error: ModelError) -> ModelError {
    ModelError { problem: format!("after scaling, {}", error.problem), ..error }
}

/// The number in a rule that had the `old` ends, and now chooses `among` these pairs.
fn scaled_argument(projection: &Projection, old: &Ends, among: CandidatePairs) -> Json {
    let source_factor = among.sources as f64 / f64::from(old.sources.size);
    let target_factor = among.targets as f64 / f64::from(old.targets.size);
    let scaled = projection.rule.scaled_argument(source_factor, target_factor).unwrap_or_default();
    match projection.rule.draws_and_choices(among) {
        Some((_, choices)) if !projection.allow_multapses || choices == 0 => {
            choices.min(scaled.round() as u64).into()
        }
        Some(_) => (scaled.round() as u64).into(),
        None => scaled.into(),
    }
}
