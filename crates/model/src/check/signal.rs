//! Rates and currents as functions of time.

use super::time;
use super::value::{by_neuron, is_by_neuron, neuron_value, value_of_neurons};
use crate::error::Result;
use crate::node::Node;
use crate::{Network, NeuronValue, Sine, Span, Step, Waveform, schema};

/// The `rate` of a table for so many neurons, cut to the table's `start` and `stop`.
pub(super) fn rate(table: Node, size: u32, network: &Network, most_events_a_step: f64) -> Result<Vec<Span>> {
    let highest_hz = most_events_a_step * 1000.0 / network.dt_ms;
    let check = |node: Node, waveform: &Waveform| match waveform.extremes() {
        (least, _) if least < 0.0 && node.get("sine").is_none() => match node.json.is_object() {
            true => node.refuse("this rate can be negative", "give a \"min\" of 0 or more"),
            false => node.expected("a rate in Hz of 0 or more"),
        },
        (_, hz) if hz > highest_hz * (1.0 + 1e-12) => node.refuse(
            format!("{hz} Hz is more than {most_events_a_step} per step of {} ms", network.dt_ms),
            format!("give at most {highest_hz} Hz, or shorten dt"),
        ),
        _ => Ok(()),
    };
    spans(table, "rate", size, network, &check)
}

/// The same for the `amplitude` of a current.
pub(super) fn amplitude(table: Node, size: u32, network: &Network) -> Result<Vec<Span>> {
    spans(table, "amplitude", size, network, &|_, _| Ok(()))
}

/// A check that refuses a value that a rate or a current cannot have. It is called for each number of a list.
type Check<'a> = &'a dyn Fn(Node, &Waveform) -> Result<()>;

/// Spans in which it is 0 are left out.
fn spans(table: Node, key: &str, size: u32, network: &Network, check: Check) -> Result<Vec<Span>> {
    let (signal, active) = (table.require(key)?, time::span(table, network)?);
    let (edges, waveforms) = if schema::SCHEDULE.iter().any(|key| signal.get(key).is_some()) {
        let waveforms =
            signal.table(schema::SCHEDULE)?.require("values")?.each(|it| waveform(it, size, check))?;
        let edges = schedule_edges(signal, waveforms.len(), active.start, network)?;
        if edges.len() != waveforms.len() + 1 {
            let problem = format!("there are {} times and {} values", edges.len() - 1, waveforms.len());
            return signal.refuse(problem, format!("give one {key} for each time"));
        }
        check_no_value_is_lost(signal, &edges, &waveforms, network)?;
        (edges, waveforms)
    } else {
        (vec![1, Step::MAX], vec![waveform(signal, size, check)?])
    };
    let spans = waveforms.into_iter().zip(edges.windows(2)).map(|(waveform, edges)| Span {
        waveform,
        steps: edges[0].max(active.start)..edges[1].min(active.end),
    });
    Ok(spans.filter(|span| span.as_constant() != Some(0.0) && !span.steps.is_empty()).collect())
}

/// Refuses a value that would hold for no step, because the next one's time is rounded up to the same.
fn check_no_value_is_lost(
    schedule: Node,
    edges: &[Step],
    values: &[Waveform],
    network: &Network,
) -> Result<()> {
    let acts = |&at: &usize| edges[at] < edges[at + 1] || edges[at] == Step::MAX;
    let is_lost = |at: &usize| {
        let zero = Waveform::Steady(NeuronValue::constant(0.0));
        let neighbours = || [(0..*at).rfind(acts), (*at..values.len()).find(acts)];
        !acts(at)
            && neighbours().iter().all(|other| *other.map_or(&zero, |other| &values[other]) != values[*at])
    };
    match (0..values.len()).find(is_lost).and_then(|at| schedule.find(&format!("/times/{at}"))) {
        Some(time) if !schedule.was_run => time.refuse(
            format!(
                "no step begins between {} ms and the next time, so this value would never act",
                time.number()?
            ),
            format!("give at most one time for each step of {} ms, or shorten dt", network.dt_ms),
        ),
        _ => Ok(()),
    }
}

/// The step from which each value of a schedule holds, and the step at which the last ends.
fn schedule_edges(schedule: Node, values: usize, start: Step, network: &Network) -> Result<Vec<Step>> {
    match (schedule.get("times"), schedule.get("interval")) {
        (Some(times), None) => Ok([time::rising_steps(times, network)?, vec![Step::MAX]].concat()),
        (None, Some(interval)) => {
            let steps = time::interval_steps(interval, network)?;
            Ok((0..=values as u32).map(|sample| start.saturating_add(sample.saturating_mul(steps))).collect())
        }
        _ => schedule
            .refuse("it is not clear when the values hold", "give either \"times\" or an \"interval\""),
    }
}

fn waveform(node: Node, size: u32, check: Check) -> Result<Waveform> {
    let steady = |node: Node| {
        let value = value_of_neurons(node)?;
        check(node, &Waveform::Steady(NeuronValue::Common(value))).map(|()| value)
    };
    if schema::NOISES.iter().any(|kind| node.get(kind).is_some()) {
        return node
            .refuse("noise is no rate or amplitude", "give it as a current's \"noise\" (noise= in Python)");
    }
    if is_by_neuron(node) {
        return by_neuron(node, size, &steady).map(Waveform::Steady);
    }
    match node
        .json
        .is_object()
        .then(|| node.choice("waveform or distribution", schema::WAVEFORMS))
        .transpose()?
    {
        Some(("sine", table)) => {
            let sine = Waveform::Sine(Box::new(sine(table.table(schema::SINE)?, size)?));
            check(node, &sine).map(|()| sine)
        }
        _ => Ok(Waveform::Steady(NeuronValue::Common(steady(node)?))),
    }
}

fn sine(table: Node, size: u32) -> Result<Sine> {
    let or_zero =
        |key| table.get(key).map_or(Ok(NeuronValue::constant(0.0)), |node| neuron_value(node, size));
    Ok(Sine {
        offset: or_zero("offset")?,
        amplitude: neuron_value(table.require("amplitude")?, size)?,
        frequency_hz: neuron_value(table.require("frequency")?, size)?,
        phase_degrees: or_zero("phase")?,
    })
}
