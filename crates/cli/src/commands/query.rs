//! `--from`, `--to` and `--population`, which mean the same to every command that reads results.

use anyhow::{Result, bail, ensure};
use ranvier_model::{Model, ModelError};
use ranvier_store::{Genesis, Query};

use crate::args::Selection;
use crate::output::note;

impl Selection {
    pub(super) fn query(&self, genesis: &Genesis, needs_recording: bool) -> Result<Query> {
        let (from_ms, to_ms) = (self.from.unwrap_or(0.0), self.to.unwrap_or(f64::INFINITY));
        ensure!(from_ms <= to_ms, "--from {from_ms} is later than --to {to_ms}; swap them");
        let last_step_by = |ms| genesis.time_grid().last_step_by(ms);
        let neurons = self.population.iter().map(|name| {
            let Some(population) = genesis.population(name) else {
                let names: Vec<_> = genesis.populations.iter().map(|it| it.name.as_str()).collect();
                bail!(
                    "the run has no population {name:?}; {}",
                    ModelError::unknown("population", name, &names).fix
                );
            };
            ensure!(
                population.recorded || !needs_recording,
                "the model did not record the spikes of {name:?}"
            );
            Ok(population.neurons.clone())
        });
        Ok(Query {
            steps: last_step_by(from_ms).saturating_add(1)..=last_step_by(to_ms),
            neurons: Some(neurons.collect::<Result<Vec<_>>>()?).filter(|ranges| !ranges.is_empty()),
            follow: false,
        })
    }

    /// As [`Self::query`], but refuses a population without traces.
    pub(super) fn voltage_query(&self, genesis: &Genesis) -> Result<Query> {
        const FIX: &str = "set record.V_m in the model, and run it into a new store";
        let query = self.query(genesis, false)?;
        let traced = Model::from_tree(genesis.model.clone())?.traced_neurons()?;
        for (name, neurons) in self.population.iter().zip(query.neurons.iter().flatten()) {
            let has_trace = traced.iter().any(|neuron| neurons.contains(neuron));
            ensure!(has_trace, "the model did not record any voltage of {name:?}; {FIX}");
        }
        // This is no error, so that a script can ask any run for all that it has.
        if traced.is_empty() {
            note(format_args!("note: the model did not record any voltage; {FIX}"));
        }
        Ok(query)
    }
}
