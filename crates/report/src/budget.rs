//! How much a figure may read, so that the report of a huge run takes only seconds.

use std::ops::Range;

use ranvier_export::Selection;
use ranvier_model::Step;
use ranvier_store::StoreError;

/// No figure decodes more spikes than about this, unless a single step holds more.
pub const MOST_SPIKES_READ: u64 = 20_000_000;
/// The variables may read so many samples between them, and so may the weights.
pub const MOST_SAMPLES_READ: f64 = 10_000_000.0;

/// The longest end of the selection that begins no sooner than `earliest` and has about `most` spikes at most. Also
/// gives about how many it has.
pub async fn affordable_end(
    selection: &Selection,
    earliest: Step,
    most: u64,
) -> Result<(Range<Step>, f64), StoreError> {
    let end = selection.span().end;
    let neurons = Vec::from_iter(selection.recorded().map(|(_, population)| population.neurons.clone()));
    let (mut start, mut spikes) = (end, 0.0);
    for (window, common) in selection.windows().rev().take_while(|(_, common)| earliest < common.end) {
        let all = window.spikes as f64;
        if common == window.steps && earliest <= common.start && spikes + all <= most as f64 {
            (start, spikes) = (common.start, spikes + all);
            continue;
        }
        let mut parts = None;
        selection.visit_windows(common.clone(), |window, _| parts = Some(window.spikes.clone())).await?;
        let Some(parts) = parts else { break };
        let spread = selection.store().spike_spread(&parts, &neurons).await?;
        let after = |step: Step| all * spread.share_of(step..common.end);
        // The last step is read however many spikes it has.
        let (mut first, mut last) = (common.start.max(earliest), common.end.min(end - 1));
        while first < last {
            let middle = first.midpoint(last);
            if spikes + after(middle) <= most as f64 { last = middle } else { first = middle + 1 }
        }
        (start, spikes) = (first, spikes + after(first));
        if start > common.start {
            break;
        }
    }
    Ok((start..end, spikes))
}
