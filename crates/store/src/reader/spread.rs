//! Where the spikes of a window lie in time, as far as the indexes of its parts tell.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use ranvier_model::{NeuronId, Step};

use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::SPIKES;
use crate::part::{SectionFilter, SectionHeader, SectionKind};
use crate::{Part, Parts, Result, Store};

/// The spikes of each section of a window, with the steps that it covers: those after the start, through the end.
///
/// A whole part says too little. While one rank is ahead of another, a part holds early steps of one and late steps of
/// the other.
#[derive(Debug)]
pub struct SpikeSpread(Vec<(Range<Step>, u64)>);

impl SpikeSpread {
    /// About what share of the spikes lies in some `steps`. Each section is taken to be spread evenly over its own.
    pub fn share_of(&self, steps: Range<Step>) -> f64 {
        let within = self.0.iter().map(|(own, spikes)| {
            let common = own.start.max(steps.start)..own.end.min(steps.end);
            *spikes as f64 * common.len() as f64 / own.len().max(1) as f64
        });
        within.sum::<f64>() / self.0.iter().map(|&(_, spikes)| spikes as f64).sum::<f64>().max(1.0)
    }
}

impl Store {
    /// For the spikes of some `neurons` in the spikes `parts` of a window. It reads the index of each part that has any.
    pub async fn spike_spread(&self, parts: &Parts, neurons: &[Range<NeuronId>]) -> Result<SpikeSpread> {
        let filter = &SectionFilter::new(&[SectionKind::Spikes], neurons);
        let read_index = async |(key, part): (String, &Part)| {
            let (mut headers, end) = (Vec::new(), part.last_step().unwrap_or(parts.end));
            let note = |header: &SectionHeader| {
                headers.extend(filter.wants(header).then(|| (header.clone(), end)));
                false
            };
            self.read_sections(&key, part, note).await.map(|_| headers)
        };
        let wanted = parts.files(SPIKES).filter(|(_, part)| !filter.overlapping(&part.neurons).is_empty());
        let reads = stream::iter(Vec::from_iter(wanted.map(read_index))).buffered(CALLS_IN_FLIGHT);
        let mut sections: Vec<_> = reads.try_concat().await?;
        sections.sort_by_key(|(header, _)| header.first_step);

        // A section does not say where it ends, but it has ended when the next one with its neurons begins.
        let steps = sections.iter().enumerate().map(|(at, (header, end_of_part))| {
            let later = sections[at..].iter().map(|(later, _)| later);
            let next = later.take_while(|it| it.first_step <= *end_of_part).find(|it| follows(it, header));
            let end = next.map_or(*end_of_part, |next| next.first_step - 1);
            (header.first_step.saturating_sub(1)..end, header.events)
        });
        Ok(SpikeSpread(steps.collect()))
    }
}

/// Whether a section goes on with the neurons of an `earlier` one. It may lack those at the edges, if they were silent.
/// A mere overlap is not enough, since the stray spikes of many populations share one section.
fn follows(section: &SectionHeader, earlier: &SectionHeader) -> bool {
    let (a, b) = (section.neurons(), earlier.neurons());
    let common = a.start.max(b.start)..a.end.min(b.end);
    section.first_step > earlier.first_step && 2 * common.len() > a.len().max(b.len())
}
