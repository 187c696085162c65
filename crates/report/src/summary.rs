//! The run in a few numbers.

use ranvier_epoch::Timing;
use ranvier_export::Selection;
use ranvier_model::{Digest, Network};
use ranvier_store::History;
use serde::Serialize;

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
    pub fn of(selection: &Selection, history: &History, network: &Network) -> Self {
        let header = history.header();
        let expected: f64 = network.projections.iter().map(|it| network.expected_synapses(it)).sum();
        let whole_models = history.changes().iter().map(|change| selection.ms(change.step));
        let mut changes_ms = Vec::from_iter(whole_models.chain(selection.model_changed_at_ms()));
        changes_ms.sort_by(f64::total_cmp);
        changes_ms.dedup();
        let mut summary = Self {
            has_edits: history.edits().is_some(),
            model: network.name.clone(),
            seed: header.seed.to_string(),
            trial: header.trial,
            version: header.version.clone(),
            numerics: header.numerics,
            spike_digest: history.totals().digest,
            parent: header.parent.as_ref().map(|parent| parent.location.clone()),
            changes_ms,
            model_from_ms: selection.model_changed_at_ms().unwrap_or(selection.ms(header.start())),
            dt_ms: header.dt_ms,
            start_ms: selection.ms(header.start()),
            committed_ms: selection.ms(history.committed()),
            until_ms: ranvier_epoch::asked_end(history).map(|end| selection.ms(end)),
            populations: header.populations.len(),
            neurons: header.neuron_count(),
            synapses: expected as u64,
            spikes: history.totals().spikes(),
            wall_s: 0.0,
            synaptic_events: 0,
            peak_rss_bytes: 0,
        };
        for timing in history.commits().iter().map(Timing::of) {
            summary.synapses = timing.synapses;
            summary.wall_s += timing.wall_s();
            summary.synaptic_events += timing.synaptic_events;
            summary.peak_rss_bytes = summary.peak_rss_bytes.max(timing.peak_rss_bytes);
        }
        summary
    }
}
