//! The run in a few numbers.

use ranvier_export::Selection;
use ranvier_model::{Digest, Network};
use serde::Serialize;

use crate::course::Course;

#[derive(Serialize)]
pub struct Overview {
    model: String,
    /// As text, since a script's numbers have only 53 bits.
    seed: String,
    trial: u32,
    version: String,
    numerics: u32,
    spike_digest: Digest,
    parent: Option<String>,
    /// The times at which the model was changed. Of a script's edits, they have only the one that the page describes.
    changes_ms: Vec<f64>,
    has_edits: bool,
    /// From when the one held that the page describes.
    model_from_ms: f64,
    dt_ms: f64,
    start_ms: f64,
    committed_ms: f64,
    until_ms: Option<f64>,
    populations: usize,
    neurons: u32,
    synapses: u64,
    spikes: u64,
    /// What the committed windows took, without building and without work that was lost.
    wall_s: f64,
    synaptic_events: u64,
    peak_rss_bytes: u64,
}

impl Overview {
    pub fn of(selection: &Selection, course: &Course, network: &Network) -> Self {
        let (log, header) = (selection.log(), selection.log().header());
        let expected: f64 = network.projections.iter().map(|it| network.expected_synapses(it)).sum();
        let whole_models = course.changes.iter().map(|&step| selection.ms(step));
        let mut changes_ms = Vec::from_iter(whole_models.chain(selection.model_changed_at_ms()));
        changes_ms.sort_by(f64::total_cmp);
        changes_ms.dedup();
        Self {
            has_edits: log.edits().is_some(),
            model: network.name.clone(),
            seed: header.seed.to_string(),
            trial: header.trial,
            version: header.version.clone(),
            numerics: header.numerics,
            spike_digest: log.totals().digest,
            parent: header.parent.as_ref().map(|parent| parent.location.clone()),
            changes_ms,
            model_from_ms: selection.model_changed_at_ms().unwrap_or(selection.ms(header.start())),
            dt_ms: header.dt_ms,
            start_ms: selection.ms(header.start()),
            committed_ms: selection.ms(log.committed()),
            until_ms: ranvier_epoch::asked_end(log).map(|end| selection.ms(end)),
            populations: header.populations.len(),
            neurons: header.neuron_count(),
            synapses: course.synapses.unwrap_or(expected as u64),
            spikes: log.totals().spikes(),
            wall_s: course.wall_s,
            synaptic_events: course.synaptic_events,
            peak_rss_bytes: course.peak_rss_bytes,
        }
    }
}
