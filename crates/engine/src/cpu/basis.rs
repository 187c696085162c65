//! All of a network that synapses with a state are built from. They are kept for another network only if this is equal.

use ranvier_equations::Definition;
use ranvier_model::{Dynamics, Network, Projection, PscShape, Rule, Step};

use crate::ordered::pairing_steps;

/// It holds whole parts of the network but for what is known not to matter, so a new field counts by itself.
#[derive(PartialEq)]
pub struct Basis<'a> {
    /// Theirs, and then its modulators.
    projections: Vec<Projection>,
    target: Target<'a>,
    /// The numbers under which their weights are recorded.
    records: Vec<usize>,
    /// This also depends on the other projections onto their targets.
    pairing_steps: Option<Step>,
}

/// What kind of neurons they end on. Any parameters that they read of those are in their projection.
#[derive(PartialEq)]
enum Target<'a> {
    Source,
    Iaf(PscShape),
    Equations { definition: &'a Definition, recordables: Vec<(&'a str, &'a str)>, receptors: &'a [String] },
}

impl<'a> Basis<'a> {
    /// For the projection with this `index`.
    pub fn of(network: &'a Network, index: usize) -> Self {
        let own = &network.projections[index];
        let modulators = network.projections[index..]
            .iter()
            .take_while(|it| it.number == own.number)
            .filter(|it| it.is_modulator());
        let mut projections = Vec::from_iter([own].into_iter().chain(modulators).cloned());
        // Synapses that are kept are given the new assignments.
        projections[0].assignments.clear();
        if let Rule::List(list) = &mut projections[0].rule {
            list.path = Default::default();
        }
        let target = match &network.populations[own.target].dynamics {
            Dynamics::Iaf(iaf) => Target::Iaf(iaf.shape),
            dynamics @ Dynamics::Equations(model) => Target::Equations {
                definition: &model.definition,
                recordables: dynamics.recordables(),
                receptors: &model.compiled.receptors,
            },
            _ => Target::Source,
        };
        let records = match own.stdp() {
            Some(stdp) if !stdp.records.is_empty() => {
                network.weight_records().filter(|it| it.0 == index).map(|it| it.2).collect()
            }
            _ => Vec::new(),
        };
        Self { projections, target, records, pairing_steps: pairing_steps(network, own) }
    }
}
