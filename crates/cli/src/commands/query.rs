//! `--from`, `--to` and `--population`, which mean the same to every command that reads results.

use std::ops::Range;

use anyhow::{Result, anyhow, bail, ensure};
use ranvier_model::{ModelError, Network, NeuronId, View};
use ranvier_store::{Alike, LogSummary, Query, RunHeader, Store, StoreError};

use crate::args::SelectionArgs;
use crate::output::note;

impl SelectionArgs {
    /// The `log`, with a header that says what was recorded between `--from` and `--to`.
    pub(super) async fn as_recorded(
        &self,
        store: &Store,
        log: &LogSummary,
        alike: Alike,
    ) -> Result<LogSummary> {
        let [from, to] = [self.from.unwrap_or(0.0), self.to.unwrap_or(f64::INFINITY)]
            .map(|ms| log.header().time_grid().last_step_by(ms));
        match store.as_recorded(log, from..to, alike).await {
            Err(StoreError::RecordingChanges(ms)) => {
                bail!("what the run records changes at {ms} ms; give --from {ms} or --to {ms}")
            }
            log => Ok(log?),
        }
    }

    /// Says so if the run lacks some of the time that this selection asks for.
    pub(super) fn tell_shortfall(&self, log: &LogSummary) {
        tell_shortfall(log, self.to);
    }

    pub(super) fn query(&self, header: &RunHeader, needs_recording: bool) -> Result<Query> {
        let (from_ms, to_ms) = (self.from.unwrap_or(0.0), self.to.unwrap_or(f64::INFINITY));
        ensure!(from_ms <= to_ms, "--from {from_ms} is later than --to {to_ms}; swap them");
        let last_step_by = |ms| header.time_grid().last_step_by(ms);
        let neurons = self.population.iter().map(|text| neurons(text, header, needs_recording));
        Ok(Query {
            steps: last_step_by(from_ms).saturating_add(1)..=last_step_by(to_ms),
            neurons: Some(neurons.collect::<Result<Vec<_>>>()?.concat()).filter(|ranges| !ranges.is_empty()),
            follow: false,
        })
    }

    /// The same for a command that takes only whole populations.
    pub(super) fn whole_query(&self, header: &RunHeader, needs_recording: bool) -> Result<Query> {
        let query = self.query(header, needs_recording)?;
        match self.population.iter().find(|text| header.population(text).is_none()) {
            Some(part) => {
                bail!("{part} is a part, and this command takes whole populations; give the name alone")
            }
            None => Ok(query),
        }
    }

    /// The number by which the store knows a variable. Refuses a chosen population that has no trace of it.
    pub(super) fn recorded_variable(&self, header: &RunHeader, variable: &str) -> Result<usize> {
        let network = header.checked_populations()?;
        let what = if variable == "V_m" { "voltage" } else { variable };
        let fix = format!("set record.{variable} in the model, and run it into a new store");
        let mut recorded = network.recorded_variables();
        let number = recorded.iter().position(|name| *name == variable);
        recorded.retain(|name| network.populations.iter().any(|population| population.trace(name).is_some()));
        let others =
            if recorded.is_empty() { String::new() } else { format!(" (it has {})", recorded.join(", ")) };
        let Some(number) = number else { bail!("the model did not record any {what}{others}; {fix}") };

        let traces = network.populations.iter().filter_map(|population| population.trace(variable));
        let traced: Vec<_> = traces.flat_map(|trace| &trace.neurons).copied().collect();
        for name in &self.population {
            let has_trace = holds_any(&neurons(name, header, false)?, &traced);
            ensure!(has_trace, "the model did not record any {what} of {name:?}; {fix}");
        }
        self.check_one_unit(header, &network, variable)?;
        // This is no error, so that a script can ask any run for all the voltages that it has.
        if !recorded.contains(&variable) {
            note(format_args!("note: the model did not record any {what}{others}; {fix}"));
        }
        Ok(number)
    }

    /// A table of samples has one column of values, and does not say their unit.
    fn check_one_unit(&self, header: &RunHeader, network: &Network, variable: &str) -> Result<()> {
        let chosen = self.query(header, false)?.neurons;
        let mut traces = network.populations.iter().filter_map(|population| {
            let trace = population.trace(variable)?;
            let is_chosen = chosen.as_ref().is_none_or(|ranges| holds_any(ranges, &trace.neurons));
            is_chosen.then_some((&population.name, trace))
        });
        if let Some((first, trace)) = traces.next()
            && let Some((other, its_trace)) = traces.find(|(_, it)| !it.has_unit_of(trace))
        {
            let (unit, its_unit) = (&trace.unit, &its_trace.unit);
            bail!(
                "{first:?} holds {variable} in {unit}, and {other:?} in {its_unit}; choose those of one unit with \
                 --population"
            );
        }
        Ok(())
    }
}

/// Says so if the run is not complete, unless it has all that a reader wants, who stops at the time `to_ms`.
pub(super) fn tell_shortfall(log: &LogSummary, to_ms: Option<f64>) {
    let wants_more = to_ms.is_none_or(|ms| log.header().time_grid().last_step_by(ms) > log.committed());
    if let Some(shortfall) = ranvier_epoch::shortfall(log).filter(|_| wants_more) {
        note(format_args!("warning: {shortfall}"));
    }
}

/// Whether any of the `ascending` neurons lies in one of the `ranges`.
pub(super) fn holds_any(ranges: &[Range<NeuronId>], ascending: &[NeuronId]) -> bool {
    ranges.iter().any(|range| {
        ascending.get(ascending.partition_point(|it| *it < range.start)).is_some_and(|it| *it < range.end)
    })
}

/// The neurons that one `--population` stands for: a name, or a part such as `E[10:50]`, `E[::2]`,
/// `E[3,17]` or a region, `E[{"circular": {"radius": 1}}]`.
pub(super) fn neurons(text: &str, header: &RunHeader, needs_recording: bool) -> Result<Vec<Range<NeuronId>>> {
    let split = text.strip_suffix(']').and_then(|text| {
        let bracket = text.rfind("[{").or(text.rfind('['))?;
        Some((&text[..bracket], &text[bracket + 1..]))
    });
    let (name, part) = split.filter(|_| header.population(text).is_none()).unzip();
    let name = name.unwrap_or(text);
    let Some(population) = header.population(name) else {
        let names: Vec<_> = header.populations.iter().map(|it| it.name.as_str()).collect();
        bail!("the run has no population {name:?}; {}", ModelError::unknown("population", name, &names).fix);
    };
    ensure!(population.recorded || !needs_recording, "the model did not record the spikes of {name:?}");
    let Some(part) = part else { return Ok(vec![population.neurons.clone()]) };

    let (first, recorded) = (population.neurons.start, population.recorded_view());
    let view = if part.starts_with('{') {
        let network = header.checked_populations()?;
        View::parse_region(part, &network.populations[network.population_of(first)])
    } else {
        View::parse(part, population.neurons.len() as u32).map(Some)
    };
    let view = view.map_err(|error| anyhow!("in --population {text}: {}; {}", error.problem, error.fix))?;
    let Some(view) = view else { bail!("no neuron lies in the region of --population {text}; enlarge it") };
    if let Some(index) = view.indices().find(|&index| needs_recording && recorded.position(index).is_none()) {
        bail!("the model did not record the spikes of neuron {index} of {name:?}; leave it out");
    }
    Ok(view.indices().map(|index| first + index..first + index + 1).collect())
}
