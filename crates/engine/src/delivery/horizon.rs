//! How far some neurons can go on the spikes that are known.

use std::collections::BTreeMap;
use std::sync::Arc;

use ranvier_model::Step;

use super::{Inputs, SpikeHistory};

pub struct Horizon {
    /// The histories that feed the neurons, each with the fewest steps from one of its spikes to their sums.
    /// One stands for all that have a joint progress.
    sources: Vec<(Arc<SpikeHistory>, Step)>,
}

impl Horizon {
    pub fn of<'a>(inputs: impl Iterator<Item = &'a Inputs>) -> Self {
        let mut sources = BTreeMap::new();
        for (history, lookahead) in inputs.flat_map(|inputs| &inputs.sources) {
            let (_, least) =
                sources.entry(history.progress_id()).or_insert((Arc::clone(history), *lookahead));
            *least = *lookahead.min(least);
        }
        Self { sources: sources.into_values().collect() }
    }

    /// The last step for which all spikes that matter are known.
    #[inline]
    pub fn step(&self) -> Step {
        let steps = self.sources.iter().map(|(history, lookahead)| history.complete() + lookahead);
        steps.min().unwrap_or(Step::MAX)
    }

    /// The fewest steps from any spike to the neurons' sums, if they have any input.
    pub fn lookahead(&self) -> Option<Step> {
        self.sources.iter().map(|(_, lookahead)| *lookahead).min()
    }
}
