//! From spikes to events in a block's inbox.

use std::ops::Range;

use fearless_simd::prelude::*;
use ranvier_model::Step;

use super::{Bundle, Sheaf, Stored, Synapses, Wanted};
use crate::feed::Feed;
use crate::inbox::{Events, Inbox};

/// A stored row is requested from memory about this many cache lines before it is read.
const PREFETCH_LINES: usize = 48;
/// Rows are looked up in lots of about this many, so that a burst takes no more room than that.
const LOT: usize = 1024;

/// A thread's working space.
#[derive(Default)]
pub struct Scratch {
    hits: Vec<Hit>,
    wanted: Wanted,
    pub events: Events,
}

/// A row whose source has fired.
struct Hit {
    bundle: u32,
    sheaf: u32,
    source: u32,
    row: Range<u32>,
    /// The step that its delays count from.
    step: Step,
}

impl Hit {
    fn sheaf<'a>(&self, bundles: &'a [Bundle]) -> &'a Sheaf {
        &bundles[self.bundle as usize].sheaves[self.sheaf as usize]
    }

    /// Drawn synapses need one recipe for a batch, but stored ones only one port.
    fn shares_batch_with(&self, next: &Self, bundles: &[Bundle]) -> bool {
        let stored_port = |hit: &Self| {
            matches!(hit.sheaf(bundles).synapses, Synapses::Stored(_))
                .then_some(bundles[hit.bundle as usize].port)
        };
        (self.bundle, self.sheaf) == (next.bundle, next.sheaf)
            || stored_port(self).is_some_and(|port| stored_port(next) == Some(port))
    }

    fn lines(&self) -> usize {
        1 + self.row.len().min(512) / 12
    }
}

/// Posts the events of the fed spikes that are due after `now`, and counts them.
#[inline(always)]
pub fn deliver<S: Simd>(
    simd: S,
    bundles: &[Bundle],
    feed: &Feed,
    lag: Step,
    now: Step,
    inbox: &mut Inbox,
    scratch: &mut Scratch,
) -> u64 {
    let mut lots = (0..).zip(bundles).flat_map(|(at, bundle)| {
        let spikes = feed.of(bundle.source_population);
        let sheaves = 0..if spikes.is_empty() { 0 } else { bundle.sheaves.len() as u32 };
        sheaves.flat_map(move |sheaf| spikes.chunks(LOT).map(move |spikes| (at, sheaf, spikes)))
    });
    let mut events = 0;
    loop {
        // Nearly every lookup misses the cache. Made in passes, they wait for memory together.
        scratch.hits.clear();
        while scratch.hits.len() < LOT
            && let Some((at, sheaf, spikes)) = lots.next()
        {
            let bundle = &bundles[at as usize];
            scratch.hits.extend(spikes.iter().map(|spike| {
                let source = spike.neuron - bundle.first_source;
                bundle.sheaves[sheaf as usize].rows.prefetch(source);
                Hit { bundle: at, sheaf, source, row: 0..0, step: spike.step + lag }
            }));
        }
        if scratch.hits.is_empty() {
            return events;
        }
        for hit in &mut scratch.hits {
            hit.row = hit.sheaf(bundles).rows.of(hit.source);
        }
        scratch.hits.retain(|hit| !hit.row.is_empty());
        events += post(simd, bundles, feed.has_past().then_some(now), inbox, scratch);
    }
}

/// Gathers the rows of the hits, however short, into long batches for the vector kernels.
#[inline(always)]
fn post<S: Simd>(
    simd: S,
    bundles: &[Bundle],
    drop_through: Option<Step>,
    inbox: &mut Inbox,
    scratch: &mut Scratch,
) -> u64 {
    let Scratch { hits, wanted, events } = scratch;
    let (mut ahead, mut lines_ahead, mut posted) = (hits.iter(), 0, 0);
    for (at, hit) in hits.iter().enumerate() {
        while lines_ahead < PREFETCH_LINES
            && let Some(coming) = ahead.next()
        {
            lines_ahead += coming.lines();
            if let Synapses::Stored(stored) = &coming.sheaf(bundles).synapses {
                stored.prefetch(&coming.row);
            }
        }
        lines_ahead -= hit.lines();

        let (bundle, synapses) = (&bundles[hit.bundle as usize], &hit.sheaf(bundles).synapses);
        let ends_batch = hits.get(at + 1).is_none_or(|next| !hit.shares_batch_with(next, bundles));
        let mut from = hit.row.start;
        if let (Synapses::Stored(Stored::Runs(runs)), None) = (synapses, drop_through)
            && let Some(buckets) = inbox.buckets(bundle.port)
        {
            posted += runs.post(hit.row.clone(), hit.step, buckets) as u64;
            from = hit.row.end;
        }
        loop {
            from += match synapses {
                Synapses::Drawn(_) => wanted.add(simd, &hit.row, from, hit.step, events),
                Synapses::Stored(stored) => stored.add(simd, &hit.row, from, hit.step, events),
            };
            if from == hit.row.end && !ends_batch {
                break;
            }
            let mut sift = drop_through.is_some();
            if let Synapses::Drawn(recipe) = synapses {
                recipe.draw(simd, &bundle.delays, wanted, events);
                sift |= recipe.overhangs;
            }
            if sift {
                events.keep(simd, inbox.size(), drop_through.unwrap_or(0));
            }
            posted += events.len as u64;
            inbox.post(simd, bundle.port, events);
            events.len = 0;
            if from == hit.row.end {
                break;
            }
        }
    }
    posted
}
