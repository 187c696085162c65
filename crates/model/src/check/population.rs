//! Populations: their neurons, their input from outside, and what is recorded of them.

use super::time;
use super::value::{LARGEST, reaches, value};
use crate::error::Result;
use crate::node::Node;
use crate::{
    Current, Drive, Dynamics, Iaf, IafParams, Network, NeuronId, Population, PscShape, Trace, Value, schema,
};

/// More than this is a current in all but name.
const MOST_DRIVE_EVENTS_A_STEP: f64 = 1e6;
const MOST_TRACED_NEURONS: u64 = 1 << 24;

/// The population that follows those already in `network`.
pub(super) fn population(node: Node, network: &Network) -> Result<Population> {
    node.table(schema::NEURONS)?;
    let name = node.require("name")?;
    if name.text()?.is_empty() || name.text()?.contains(char::is_control) {
        return name.expected("a name of one or more printable characters");
    }

    let size = node.require("size")?;
    let first = network.neuron_count();
    let Some(end) = first.checked_add(size.whole(1..=NeuronId::MAX.into())? as u32) else {
        return size.refuse(format!("the model has more than {} neurons", NeuronId::MAX), "make it smaller");
    };

    let record = node.optional("record", |record| record.table(schema::RECORD))?;
    let [spikes, traced] = ["spikes", "V_m"].map(|key| record.and_then(|record| record.get(key)));
    Ok(Population {
        name: name.text()?.to_owned(),
        neurons: first..end,
        dynamics: dynamics(node, end - first, network)?,
        record_spikes: spikes.map_or(Ok(true), Node::flag)?,
        trace: traced.map_or(Ok(None), |traced| trace(traced, first, end - first, network))?,
    })
}

fn dynamics(node: Node, size: u32, network: &Network) -> Result<Dynamics> {
    let model = node.require("model")?;
    let model = model.one_of("model", model.text()?, schema::POPULATION_MODELS)?;
    node.optional("params", |params| params.table(schema::params(model)))?;
    if model.starts_with("iaf") {
        return Ok(Dynamics::Iaf(Box::new(iaf(node, model, network)?)));
    }

    let membrane = ["initial", "poisson", "currents"].map(|key| node.get(key));
    let traced = node.get("record").and_then(|record| record.get("V_m"));
    let is_empty =
        |part: &Node| part.json.as_array().is_some_and(Vec::is_empty) || *part.json == serde_json::json!({});
    if let Some(part) = membrane.into_iter().chain([traced]).flatten().find(|part| !is_empty(part)) {
        return part.refuse(format!("a {model} has no membrane"), "remove this, or use an iaf_psc model");
    }
    let params = node.require("params")?;
    if model == "poisson_source" {
        return Ok(Dynamics::PoissonSource(time::rates(params, network, 1.0)?));
    }
    let times = params.require("times")?;
    let trains = times.each(|train| time::spike_steps(train, network))?;
    if trains.len() != size as usize {
        let problem = format!("there are {} lists of times for {size} neurons", trains.len());
        return times.refuse(problem, "give one list for each neuron, empty if it is silent");
    }
    Ok(Dynamics::SpikeSource(trains))
}

fn iaf(node: Node, model: &str, network: &Network) -> Result<Iaf> {
    let refractory_input = node.get("params").and_then(|params| params.get("refractory_input"));
    let initial =
        node.optional("initial", |initial| initial.table(schema::INITIAL)?.optional("V_m", value))?;
    Ok(Iaf {
        shape: match model {
            "iaf_psc_exp" => PscShape::Exp,
            "iaf_psc_alpha" => PscShape::Alpha,
            _ => PscShape::Delta { refractory_input: refractory_input.map_or(Ok(false), Node::flag)? },
        },
        params: iaf_params(node)?,
        initial_v_m_mv: initial.flatten().unwrap_or(Value::Constant(-70.0)),
        drives: node.each_of("poisson", |drive| {
            let rates = time::rates(drive.table(schema::DRIVE)?, network, MOST_DRIVE_EVENTS_A_STEP)?;
            Ok(Drive { rates, weight: value(drive.require("weight")?)? })
        })?,
        currents: node.each_of("currents", |current| {
            let amplitude = current.table(schema::CURRENT)?.require("amplitude")?;
            let amplitude_pa = amplitude.number_that(|pa| pa.abs() <= LARGEST, "a current in pA")?;
            Ok(Current { amplitude_pa, steps: time::span(current, network)? })
        })?,
    })
}

/// The defaults are those of NEST 3.
fn iaf_params(population: Node) -> Result<IafParams<Value>> {
    let given = |key| population.get("params").and_then(|params| params.get(key));
    let any = |key, default| given(key).map_or(Ok(Value::Constant(default)), value);
    let at_least = |key, default, floor: f64, wanted: &str| {
        let param = any(key, default)?;
        match (given(key), param.extremes().0) {
            (Some(node), least) if least < floor => {
                let how = if node.json.is_object() { "give a \"min\" that is" } else { "make it" };
                node.refuse(format!("{key} {}", reaches(&param, least)), format!("{how} {wanted}"))
            }
            _ => Ok(param),
        }
    };
    let positive = |key, default| at_least(key, default, 1.0 / LARGEST, "above 0");
    let params = IafParams {
        c_m_pf: positive("C_m", 250.0)?,
        tau_m_ms: positive("tau_m", 10.0)?,
        tau_syn_ex_ms: positive("tau_syn_ex", 2.0)?,
        tau_syn_in_ms: positive("tau_syn_in", 2.0)?,
        t_ref_ms: at_least("t_ref", 2.0, 0.0, "0 or more")?,
        e_l_mv: any("E_L", -70.0)?,
        v_reset_mv: any("V_reset", -70.0)?,
        v_th_mv: any("V_th", -55.0)?,
        v_min_mv: any("V_min", f64::NEG_INFINITY)?,
        i_e_pa: any("I_e", 0.0)?,
    };

    let (reset, threshold) = (params.v_reset_mv.extremes().1, params.v_th_mv.extremes().0);
    if reset >= threshold {
        let [reset, threshold] = [reaches(&params.v_reset_mv, reset), reaches(&params.v_th_mv, threshold)];
        return given("V_reset").or(given("V_th")).unwrap_or(population).refuse(
            format!("V_reset {reset} mV and V_th {threshold} mV"),
            "keep V_reset below V_th, with bounds if they are drawn",
        );
    }
    Ok(params)
}

fn trace(node: Node, first: NeuronId, size: u32, network: &Network) -> Result<Option<Trace>> {
    let chosen = node.table(schema::TRACE)?.require("neurons")?;
    let mut neurons = if chosen.json.is_array() {
        chosen.each(|index| Ok(first + index.whole(0..=u64::from(size) - 1)? as u32))?
    } else {
        (first..first + size.min(chosen.whole(0..=MOST_TRACED_NEURONS)? as u32)).collect()
    };
    neurons.sort_unstable();
    neurons.dedup();

    let interval_steps = node.optional("interval", |interval| {
        match network.whole_steps("an interval", interval.number()?).map_err(|error| interval.blame(error))? {
            0 => interval.expected(&format!("at least one step, {} ms", network.dt_ms)),
            steps => Ok(steps),
        }
    })?;
    Ok((!neurons.is_empty()).then_some(Trace { neurons, interval_steps: interval_steps.unwrap_or(1) }))
}
