//! Which of a neuron's inputs the weights of a projection or of a drive go to.

use crate::error::{ModelError, Result};
use crate::node::Node;
use crate::{Dynamics, EquationModel, NeuronValue, Receptor};

/// `table` is the projection or the drive, which may name a `receptor`.
pub(super) fn receptor(table: Node, target: &Dynamics, weight: &NeuronValue) -> Result<Receptor> {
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
    match (chosen, &names[..]) {
        (_, []) => table.refuse(
            format!("{} has no receptors, and so takes no spikes", model.name),
            "give it one, as in receptors.input = \"v += weight\"",
        ),
        _ if names == EquationModel::SIGNED_RECEPTORS => by_sign(Receptor::by_sign(weight.extremes())),
        (None, [_]) => Ok(Receptor::Index(0)),
        (None, _) => table.refuse(
            format!("\"receptor\" is missing, and {} has several", model.name),
            format!("choose from {}, or give its number from 1", names.join(", ")),
        ),
        (Some(number), _) if number.json.is_number() => {
            Ok(Receptor::Index(number.whole(1..=names.len() as u64)? as usize - 1))
        }
        (Some(chosen), _) => {
            let name = chosen.text()?;
            let index = names.iter().position(|other| *other == name);
            index
                .map(Receptor::Index)
                .ok_or_else(|| chosen.blame(ModelError::unknown("receptor", name, &names)))
        }
    }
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
