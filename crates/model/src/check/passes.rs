//! Passes over the synapses of a projection: their periods, `normalise`, and the variables of the target that are summed.

use ranvier_equations::{NumberKind, OF_TARGET, SummedVariable, SynapseDefinition, SynapsePasses, Usage};

use super::time::interval_steps;
use super::trace_rule::like_weight;
use crate::error::Result;
use crate::node::Node;
use crate::{
    Dynamics, LARGEST, Network, Normalisation, NormalisationMethod, PassPeriod, Projection, Stdp, schema,
};

/// The tables of the `periodic` statements of a synapse model's `definition`. A single one needs no list.
pub(super) fn periodic_tables(definition: Node) -> Result<Vec<Node>> {
    let Some(tables) = definition.get("periodic") else { return Ok(Vec::new()) };
    let tables = if tables.json.is_array() { tables.each(Ok)? } else { vec![tables] };
    tables.into_iter().map(|table| table.table(schema::PERIODIC)).collect()
}

/// That of such a table, or of a projection's `normalise`.
pub(super) fn period(table: Node, network: &Network) -> Result<PassPeriod> {
    let every = interval_steps(table.require("every")?, network)?;
    Ok(PassPeriod {
        start: table.optional("start", |it| interval_steps(it, network))?.unwrap_or(every),
        every,
    })
}

/// That of a `projection`, if it has any.
pub(super) fn normalisation(projection: Node) -> Result<Option<Normalisation>> {
    projection.optional("normalise", |table| {
        let method = table.table(schema::NORMALISE)?.require("method")?;
        let sum = |sum| {
            like_weight(sum, projection)
                .number_that(|x| x.abs() <= LARGEST, &format!("a sum within ±{LARGEST:e}"))
        };
        Ok(Normalisation {
            method: match method.one_of("method", method.text()?, schema::NORMALISATION_METHODS)? {
                "divide" => NormalisationMethod::Divide,
                _ => NormalisationMethod::Subtract,
            },
            sum: table.optional("sum", sum)?,
        })
    })
}

/// The passes of synapses with a built-in rule. Those have only a weight, which the pass keeps within the rule's bounds.
pub(super) fn of_built_in_rule(stdp: &Stdp, dt_ms: f64) -> SynapsePasses {
    let Some(normalisation) = stdp.normalisation else { return SynapsePasses::default() };
    let (min, max) = stdp.clipping_bounds();
    let definition = SynapseDefinition {
        equations: "w : 1".to_owned(),
        periodic: vec![normalisation.to_string()],
        bounds: [min, max].map(|bound| if bound.is_finite() { format!("{bound:?}") } else { String::new() }),
        ..SynapseDefinition::default()
    };
    let usage = Usage { dt_ms, size: 1, parameters: &[], functions: &[], initialised: &[] };
    definition.compile(usage, &[], stdp.is_learning, true).expect("these texts are right").events.passes
}

/// Refuses the passes of one `pair` of populations of the projection at a `node`, if its other keys or its target rule them out.
pub(super) fn check_passes(node: Node, pair: &Projection, network: &Network) -> Result<()> {
    let Some(stdp) = pair.stdp() else { return Ok(()) };
    if let Some(given) =
        node.get("deliver_interval").filter(|_| pair.has_step_pass() || !stdp.periods.is_empty())
    {
        return given.refuse(
            "this takes synapses back in time, which those that act on a clock cannot be",
            "remove it",
        );
    }
    if let Some(given) = node.get("latency").filter(|_| pair.has_step_pass()) {
        return given.refuse("synapses that take steps leave no choice of this", "remove it");
    }
    let (min, max) = stdp.passed_bounds();
    if let Some(sum) = stdp.normalisation.and_then(|it| it.sum)
        && (sum < 0.0 && min == 0.0 || sum > 0.0 && max == 0.0)
    {
        let problem = format!("weights between {min} and {max} cannot add up to {sum}");
        return node.require("normalise")?.require("sum")?.refuse(problem, "give it the sign of the weights");
    }
    let summed = pair.synapse_equations().map_or(&[][..], |it| &it.compiled.summed);
    let delays = network.spike_delay_steps(pair);
    if !summed.is_empty() && delays.start() != delays.end() {
        return node.get("delay").unwrap_or(node).refuse(
            "a sum takes the terms of all synapses at one moment, so those that take spikes cannot have different delays",
            "give one delay, or a projection for each",
        );
    }
    summed.iter().try_for_each(|it| check_summed(node, it, &network.populations[pair.target].dynamics))
}

fn check_summed(
    projection: Node,
    SummedVariable { name, unit }: &SummedVariable,
    target: &Dynamics,
) -> Result<()> {
    let refuse = |why: &str, fix: &str| {
        projection.refuse(format!("its synapses sum {name}{OF_TARGET}, but {why}"), fix)
    };
    let declare = format!(
        "declare it in the target's equations as \"{name} : {}\"",
        if unit.is_empty() { "1" } else { unit }
    );
    let own_unit = match target {
        Dynamics::Iaf(_) if name == SummedVariable::CURRENT => "pA",
        Dynamics::Iaf(_) => {
            return refuse(
                "this target takes only a current",
                "sum I_stim_post, or write the target as equations",
            );
        }
        Dynamics::Equations(model) if name == SummedVariable::CURRENT => match model.compiled.takes_current()
        {
            true => "pA",
            false => {
                return refuse(
                    &format!("no current has any effect on {}", model.name),
                    "use I_stim in its equations",
                );
            }
        },
        Dynamics::Equations(model) => {
            let declarations = model.definition.declarations().expect("the target has been compiled");
            let is_plain = |it: &&ranvier_equations::Declaration| {
                !it.has_derivative && !it.is_shared && it.kind == NumberKind::Real
            };
            match (
                declarations.iter().find(|it| it.name == *name),
                model.compiled.variables.iter().position(|it| it == name),
            ) {
                (Some(declaration), Some(nth)) if is_plain(&declaration) => {
                    &model.compiled.recordables[nth].unit
                }
                (Some(_), _) => {
                    return refuse(
                        "that is no plain variable of their target",
                        &format!("{declare}, with no flag and no default"),
                    );
                }
                (None, _) => return refuse(&format!("their target has no variable {name}"), &declare),
            }
        }
        _ => return refuse("a source of spikes has no variables", "choose a population of neurons"),
    };
    if !unit.is_empty() && !own_unit.is_empty() && unit != own_unit {
        return refuse(
            &format!("they have it in {unit} and their target in {own_unit}"),
            "give both a unit of one kind",
        );
    }
    Ok(())
}
