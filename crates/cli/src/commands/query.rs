//! `--from`, `--to` and `--population`, which mean the same to every command that reads results.

use anyhow::{Result, bail, ensure};
use ranvier_model::{Step, nearest_name};
use ranvier_store::{Genesis, Query};

use crate::args::Selection;

impl Selection {
    pub(super) fn query(&self, genesis: &Genesis, needs_recording: bool) -> Result<Query> {
        let (from_ms, to_ms) = (self.from.unwrap_or(0.0), self.to.unwrap_or(f64::INFINITY));
        ensure!(from_ms <= to_ms, "--from {from_ms} is later than --to {to_ms}; swap them");
        let last_step_by = |ms: f64| (ms / genesis.dt_ms + 1e-6).floor() as Step;
        let neurons = self.population.iter().map(|name| {
            let names = genesis.populations.iter().map(|population| population.name.as_str());
            let Some(population) = genesis.populations.iter().find(|population| population.name == *name)
            else {
                bail!(
                    "the run has no population {name:?}; did you mean {:?}?",
                    nearest_name(name, names).unwrap_or("")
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
}
