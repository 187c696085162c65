//! Short-term plasticity, synapses that fail, and saturating NMDA receptors.

use ranvier_equations::Compiled;

use super::{columns, coupling};
use crate::error::Result;
use crate::node::Node;
use crate::{
    Dynamics, EquationModel, Network, NmdaGating, Projection, Receptor, SpikeFactor, SynapseModel, Tsodyks,
    Value, schema,
};

/// The parameters of its sources that an NMDA receptor follows.
const NMDA_PARAMS: [&str; 3] = ["alpha", "tau_rise_NMDA", "tau_decay_NMDA"];

/// The synapse model of a `projection`, if its `name` is one of those that this file knows.
pub(super) fn synapse_model(projection: Node, name: &str) -> Result<Option<SynapseModel>> {
    Ok(Some(match name {
        "tsodyks_synapse" | "tsodyks2_synapse" => SynapseModel::Tsodyks(Box::new(tsodyks(projection, name)?)),
        "bernoulli_synapse" => {
            if let Some((_, column)) = columns::listed(projection)?.first() {
                let fix = "give one number, or a projection for each value";
                return column
                    .node
                    .refuse("all synapses of a bernoulli_synapse have the same p_transmit", fix);
            }
            let probability =
                |p: Node| p.number_that(|p| (0.0..=1.0).contains(&p), "one probability from 0 to 1");
            let p_transmit =
                parameter(projection, "p_transmit").map_or(Ok(default(name, "p_transmit")), probability)?;
            SynapseModel::Bernoulli { p_transmit, ticks: super::stream::ticks(projection)? }
        }
        _ => return Ok(None),
    }))
}

fn parameter<'a>(projection: Node<'a>, name: &str) -> Option<Node<'a>> {
    projection.get("params")?.get(name)
}

/// It is 0 for a parameter that this synapse `model` lacks.
fn default(model: &str, name: &str) -> f64 {
    schema::short_term_defaults(model).iter().find(|it| it.0 == name).map_or(0.0, |it| it.1)
}

fn tsodyks(projection: Node, model: &str) -> Result<Tsodyks<Value>> {
    let read = |model: &str, name: &str, (holds, wanted): (fn(f64) -> bool, &str)| match columns::given(
        projection,
        name,
        |node| node,
    )? {
        Some(given) => given.check(name, holds, wanted).map(|()| given.value),
        None => Ok(Value::Constant(default(model, name))),
    };
    let share: (fn(f64) -> bool, _) = (|x| (0.0..=1.0).contains(&x), "from 0 to 1");
    let time_constant: (fn(f64) -> bool, _) = (|ms| ms > 0.0, "above 0");
    let tsodyks = Tsodyks {
        has_active_pool: model == "tsodyks_synapse",
        u_increment: read(model, "U", share)?,
        tau_rec_ms: read(model, "tau_rec", time_constant)?,
        tau_fac_ms: read(model, "tau_fac", (|ms| ms >= 0.0, "at 0 or above"))?,
        tau_psc_ms: read("tsodyks_synapse", "tau_psc", time_constant)?,
        x: read(model, "x", share)?,
        y: read(model, "y", share)?,
        u: read(model, "u", share)?,
    };
    // Two columns may reach their greatest values in different synapses, so the ranks check each of those.
    let listed = columns::listed(projection)?.into_iter().filter(|it| matches!(it.1.value, Value::Drawn(_)));
    let are_listed = listed.filter(|it| ["x", "y"].contains(&it.0)).count() == 2;
    if !are_listed && tsodyks.x.extremes().1 + tsodyks.y.extremes().1 > 1.0 {
        let problem = "x and y are shares of the same resources, and add up to more than 1";
        return projection
            .get("params")
            .unwrap_or(projection)
            .refuse(problem, "lower x, which is 1 by default");
    }
    Ok(tsodyks)
}

/// Gives each population the factors that its spikes have to carry, and each projection the slots of its own.
pub(super) fn assign_slots(model: Node, network: &mut Network) -> Result<()> {
    let tables = model.each_of("projections", Ok)?;
    for at in 0..network.projections.len() {
        let projection = &network.projections[at];
        let (table, source) = (tables[projection.number], projection.source);
        let shared = match &projection.synapse {
            SynapseModel::Tsodyks(tsodyks) => tsodyks.shared().map(SpikeFactor::Tsodyks),
            _ => None,
        };
        let gating = nmda_gating(table, network, projection)?.map(SpikeFactor::Nmda);
        let carried = coupling::carried_variables(projection, network);
        if let Some(given) = table.get("deliver_interval").filter(|_| !carried.is_empty()) {
            return given.refuse(
                "this runs on_pre without a spike, and so without the source's variables",
                "remove it",
            );
        }
        if gating.is_some() {
            network.populations[source].params_in_synapses.extend(NMDA_PARAMS.map(str::to_owned));
        }
        let known = &mut network.populations[source].spike_factors;
        for factor in shared.into_iter().chain(gating).chain(carried) {
            let slot = known.iter().position(|other| *other == factor).unwrap_or_else(|| {
                known.push(factor);
                known.len() - 1
            });
            let Projection { slots, carried_slots, .. } = &mut network.projections[at];
            (if matches!(factor, SpikeFactor::Variable { .. }) { carried_slots } else { slots })
                .push(slot as u32);
        }
        if known.len() > SpikeFactor::MOST_SLOTS {
            let problem =
                format!("its sources have more than {} sets of synapse parameters", known.len() - 1);
            return table.refuse(problem, "draw the parameters from distributions in one projection");
        }
    }
    Ok(())
}

/// That of a projection's sources, if it ends on a receptor that saturates.
fn nmda_gating(table: Node, network: &Network, projection: &Projection) -> Result<Option<NmdaGating>> {
    let [source, target] = [projection.source, projection.target].map(|at| &network.populations[at]);
    if !projection.passes_on()
        || !matches!(&target.dynamics, Dynamics::Equations(model) if is_nmda(model, projection.receptor))
    {
        return Ok(None);
    }
    if projection.has_state() {
        let fix =
            "give static synapses, a bernoulli_synapse, or a tsodyks model whose parameters are numbers";
        return table.refuse("synapses with a state of their own cannot end on an NMDA receptor", fix);
    }
    let of_source = |name: &str| {
        let params = if let Dynamics::Equations(model) = &source.dynamics { &model.params[..] } else { &[] };
        match params.iter().find(|(own, _)| own == name).map(|(_, value)| value.as_constant()) {
            Some(Some(number)) => Ok(number),
            Some(None) => table.refuse(
                format!("{name} differs among the neurons of {}, which feed an NMDA receptor", source.name),
                "give one number; where it has to differ, use several populations",
            ),
            None => table.refuse(
                format!("an NMDA receptor follows the {name} of its sources, and {} has none", source.name),
                "connect from iaf_bw_2001 neurons, or choose another receptor",
            ),
        }
    };
    let [alpha, tau_rise, tau_decay] = NMDA_PARAMS.map(of_source);
    let (alpha, tau_rise, tau_decay) = (alpha?, tau_rise?, tau_decay?);
    let gating = NmdaGating::new(alpha, tau_rise, tau_decay);
    let is_valid = alpha > 0.0 && 0.0 < tau_rise && tau_rise < tau_decay;
    if !(is_valid && gating.first_jump > 0.0 && gating.first_jump <= SpikeFactor::GREATEST) {
        return table.refuse(
            format!("the NMDA gating of {} cannot be approximated by jumps", source.name),
            "give it an alpha above 0, and a tau_rise_NMDA above 0 and well below tau_decay_NMDA",
        );
    }
    Ok(Some(gating))
}

/// Whether any weights that go to this `receptor` reach the one that saturates.
pub(super) fn is_nmda(model: &EquationModel, receptor: Receptor) -> bool {
    [false, true].into_iter().any(|is_negative| Some(receptor.index(is_negative)) == model.nmda_receptor)
}

/// The number of the receptor that a definition's `node` names as the one that saturates.
pub(super) fn nmda_receptor(node: Node, compiled: &Compiled) -> Result<usize> {
    let receptors = &compiled.receptors[..];
    if receptors == EquationModel::SIGNED_RECEPTORS {
        return node
            .refuse("a receptor that is chosen by sign cannot saturate", "give the receptors other names");
    }
    let names = Vec::from_iter(receptors.iter().map(String::as_str));
    let name = node.one_of("receptor", node.text()?, &names)?;
    let number = names.iter().take_while(|other| **other != name).count();
    if compiled.per_spike_receptors.contains(&number) {
        let fix = "add its weights to a variable, as in \"s += weight\"";
        return node.refuse("a receptor that takes its spikes one by one cannot saturate", fix);
    }
    Ok(number)
}

/// Refuses a `projection` whose synapse model cannot be run with its rule.
pub(super) fn check_rule(table: Node, projection: &Projection) -> Result<()> {
    let Some(rule) = projection.rule.spatial() else { return Ok(()) };
    // Two synapses of one pair are told apart by their random bits, whose place such a weight takes.
    if projection.p_transmit().is_some()
        && rule.weight.is_some()
        && projection.rule.has_fixed_count()
        && projection.allow_multapses
    {
        let problem =
            "with weights that depend on distance, two synapses of one pair would always fail together";
        return table.refuse(problem, "set allow_multapses to false");
    }
    Ok(())
}
