//! Which of a neuron's inputs the weights of a projection or of a drive go to.

use ranvier_equations::Dimension;

use super::short_term::is_nmda;
use super::value::value_of_neurons;
use crate::error::{ModelError, Result};
use crate::node::Node;
use crate::{Dynamics, EquationModel, Network, NeuronValue, PscShape, Receptor, SynapseModel, Value};

/// `table` is the projection or the drive, which may name a `receptor`.
pub(super) fn receptor(table: Node, target: &Dynamics, weight: &NeuronValue) -> Result<Receptor> {
    let receptor = chosen_receptor(table, target, weight)?;
    let Some((node, unit)) = table.get("weight").and_then(|node| Some((node, node.written_unit()?))) else {
        return Ok(receptor);
    };
    let wanted = |is_negative| weight_dimension(target, receptor.index(is_negative));
    match [false, true].into_iter().filter_map(wanted).find(|&wanted| wanted != unit.dimension) {
        Some(wanted) => node.refuse(
            format!(
                "this is {}, but a weight at this receptor is {}",
                unit.dimension.described(),
                wanted.described()
            ),
            "give a unit of that kind",
        ),
        None => Ok(receptor),
    }
}

/// What a weight at the `nth` receptor of a `target` measures, if that is known.
pub(super) fn weight_dimension(target: &Dynamics, nth: usize) -> Option<Dimension> {
    match target {
        Dynamics::Equations(model) => model.weight_dimensions[nth],
        Dynamics::Iaf(iaf) if matches!(iaf.shape, PscShape::Delta { .. }) => Some(Dimension::VOLTAGE),
        _ => Some(Dimension::CURRENT),
    }
}

/// All weights that the synapses of a `model` can come to have, if they begin with this `initial` one.
pub(crate) fn possible_weights(model: &SynapseModel, initial: Value) -> NeuronValue {
    NeuronValue::Common(match model {
        SynapseModel::Stdp(stdp) => Value::uniform(stdp.passed_bounds().0, stdp.passed_bounds().1),
        SynapseModel::Tsodyks(_) => {
            Value::uniform(initial.extremes().0.min(0.0), initial.extremes().1.max(0.0))
        }
        SynapseModel::Static | SynapseModel::Bernoulli { .. } | SynapseModel::Modulator { .. } => initial,
    })
}

fn chosen_receptor(table: Node, target: &Dynamics, weight: &NeuronValue) -> Result<Receptor> {
    let chosen = table.get("receptor");
    let by_sign = |receptor| match chosen {
        Some(chosen) => {
            chosen.refuse("the sign of the weight chooses the receptor of this model", "remove this")
        }
        None => Ok(receptor),
    };
    let model = match target {
        Dynamics::Iaf(iaf) => return by_sign(iaf.receptor_for(weight.extremes())),
        Dynamics::Equations(model) => model,
        _ => {
            let fix = "choose a population of neurons, or swap source and target";
            return table.require("target")?.refuse("a source of spikes takes no input", fix);
        }
    };
    check_bounds(table, model, weight)?;

    let names: Vec<_> = model.compiled.receptors.iter().map(String::as_str).collect();
    match names == EquationModel::SIGNED_RECEPTORS {
        true => by_sign(Receptor::by_sign(weight.extremes())),
        false => named_receptor(table, model).map(Receptor::Index),
    }
}

/// Whether the projection in a `table` ends on an ordered receptor of its `target`.
pub(super) fn is_ordered(table: Node, target: &Dynamics) -> bool {
    let Dynamics::Equations(model) = target else { return false };
    // A sound projection must not get as far as an error, since finding the place of one searches the whole model.
    (table.get("receptor").is_some() || model.compiled.receptors.len() == 1)
        && named_receptor(table, model).is_ok_and(|nth| model.compiled.ordered_receptors.contains(&nth))
}

fn named_receptor(table: Node, model: &EquationModel) -> Result<usize> {
    let names: Vec<_> = model.compiled.receptors.iter().map(String::as_str).collect();
    match (table.get("receptor"), &names[..]) {
        (_, []) => table.refuse(
            format!("{} has no receptors, and so takes no spikes", model.name),
            "give it one, as in receptors.input = \"v += weight\"",
        ),
        (None, [_]) => Ok(0),
        (None, _) => table.refuse(
            format!("\"receptor\" is missing, and {} has several", model.name),
            format!("choose from {}, or give its number from 1", names.join(", ")),
        ),
        (Some(number), _) if number.json.is_number() => {
            Ok(model.receptors_as_written[number.whole(1..=names.len() as u64)? as usize - 1])
        }
        (Some(chosen), _) => {
            let name = chosen.text()?;
            let index = names.iter().position(|other| *other == name);
            index.ok_or_else(|| chosen.blame(ModelError::unknown("receptor", name, &names)))
        }
    }
}

/// Checks that each drive and projection of a `model` can be run at its receptor, and fills in the spike weights.
pub(super) fn check_inputs(model: Node, network: &mut Network) -> Result<()> {
    for (node, population) in model.each_of("populations", Ok)?.into_iter().zip(&mut network.populations) {
        if let Dynamics::Equations(target) = &mut population.dynamics {
            for (table, drive) in node.each_of("poisson", Ok)?.into_iter().zip(target.drives.clone()) {
                if is_nmda(target, drive.receptor) {
                    let problem = "an NMDA receptor saturates for each source, and these events have none";
                    return table.refuse(problem, "choose another receptor, or connect neurons to this one");
                }
                if target.compiled.ordered_receptors.contains(&drive.receptor.index(false)) {
                    let problem =
                        "an ordered receptor takes spikes by their sources, and these events have none";
                    return table
                        .refuse(problem, "choose another receptor, or connect Poisson sources to this one");
                }
                check_input(table, target, drive.receptor, &drive.weight)?;
            }
        }
    }
    let tables = model.each_of("projections", Ok)?;
    for projection in network.projections.iter().filter(|it| it.passes_on()) {
        if let Dynamics::Equations(target) = &mut network.populations[projection.target].dynamics {
            let weight = match projection.ends_on_ordered_receptor() {
                // That is what each of its spikes adds to the sums.
                true => NeuronValue::Common(Value::Constant(1.0)),
                false => possible_weights(&projection.synapse, projection.weight_over_time()),
            };
            check_input(tables[projection.number], target, projection.receptor, &weight)?;
        }
    }
    Ok(())
}

fn check_input(
    table: Node,
    target: &mut EquationModel,
    receptor: Receptor,
    weight: &NeuronValue,
) -> Result<()> {
    let names = &target.compiled.receptors;
    let reached = [false, true].map(|is_negative| receptor.index(is_negative));
    if reached.iter().any(|&nth| target.weights_need_unit[nth]) && weight.as_constant() != Some(0.0) {
        require_unit(
            table,
            "write them with their unit, as in \"5*Hz\", or put it in the receptor, as in \"rate += weight*Hz\"",
        )?;
    }
    if let Some(number) = table.get("receptor").filter(|chosen| chosen.json.is_number()) {
        let (written, sorted) = (&names[reached[0]], &names[number.number()? as usize - 1]);
        if written != sorted {
            return number.refuse(
                format!(
                    "this is {written} as the receptors are written, but {sorted} once their keys are sorted"
                ),
                format!("give its name, as in receptor = {written:?}"),
            );
        }
    }

    let Some(nth) = reached.into_iter().find(|nth| target.compiled.per_spike_receptors.contains(nth)) else {
        return Ok(());
    };
    if target.compiled.ordered_receptors.contains(&nth) && weight.as_constant() != Some(1.0) {
        return table.get("weight").unwrap_or(table).refuse(
            format!(
                "the receptor {} is ordered, so only a synapse model can bring it other weights than 1",
                names[nth]
            ),
            "give these synapses a model of your own, whose equations may be just \"w : 1\"",
        );
    }
    let (problem, fix) = match (weight.as_constant(), target.spike_weights[nth]) {
        (None, _) => (
            "these weights differ".to_owned(),
            "give one weight, or add the weights to a variable, as in \"g += weight\", and use that in \"update\"",
        ),
        (Some(0.0), _) => ("this weight is 0, which leaves nothing to count".to_owned(), "remove this input"),
        (Some(this), Some(other)) if this != other => {
            (format!("some have {other} and these have {this}"), "give each weight a receptor of its own")
        }
        (this, _) => {
            target.spike_weights[nth] = this;
            return Ok(());
        }
    };
    let rule =
        format!("the receptor {} takes its spikes one by one, so all need the same weight", names[nth]);
    table.get("weight").unwrap_or(table).refuse(format!("{rule}, but {problem}"), fix)
}

/// Refuses a projection or a drive unless all numbers of its weight, and the bound of that, are written with a unit.
pub(super) fn require_unit(table: Node, fix: &str) -> Result<()> {
    let weight = table.get("weight").filter(|_| table.find("/rule/list/weight").is_none());
    let Some((weight, unit)) = weight.and_then(|node| Some((node, node.written_unit()?))) else {
        return weight.unwrap_or(table).refuse("it is not clear in which unit these weights are", fix);
    };
    let mut numbers = [weight].into_iter().chain(table.find("/params/Wmax"));
    numbers.try_for_each(|node| read_all(node.with_dimension(unit.dimension, false)))
}

/// Reads each number and each distribution of a value, however many neurons it is for.
fn read_all(node: Node) -> Result<()> {
    if let Some(all) = node.get("all") {
        node.each_of("except", |exception| read_all(exception.require("value")?))?;
        return read_all(all);
    }
    if node.json.is_array() { node.each(read_all).map(drop) } else { value_of_neurons(node).map(drop) }
}

fn check_bounds(table: Node, model: &EquationModel, weight: &NeuronValue) -> Result<()> {
    let ([min, max], (least, greatest)) = (model.weight_bounds, weight.extremes());
    if min <= least && greatest <= max {
        return Ok(());
    }
    let wanted = match least < min {
        _ if min == max => format!("{min}"),
        true => format!("at least {min}"),
        false => format!("at most {max}"),
    };
    let problem = format!("{} does not take the weight {weight}", model.name);
    table.get("weight").unwrap_or(table).refuse(problem, format!("make it {wanted}"))
}
