//! From spikes to events in a block's inbox.

use std::ops::Range;

use fearless_simd::prelude::*;
use ranvier_model::Step;

use super::{Bundle, Synapses, Wanted};
use crate::feed::Feed;
use crate::inbox::{Events, Inbox};

/// A stored row is requested from memory this many rows before it is read.
const PREFETCH_ROWS: usize = 6;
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
    tile: u32,
    row: Range<u32>,
    /// The step that its delays count from.
    step: Step,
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
    let mut lots = bundles
        .iter()
        .enumerate()
        .filter(|(_, bundle)| !feed.of(bundle.source_population).is_empty())
        .flat_map(|(at, bundle)| {
            let tiles = 0..bundle.tiles.len();
            tiles.flat_map(move |tile| {
                feed.of(bundle.source_population).chunks(LOT).map(move |spikes| (at, tile, spikes))
            })
        });
    let mut events = 0;
    loop {
        // All lookups first: nothing depends on them yet, so their cache misses overlap.
        scratch.hits.clear();
        while scratch.hits.len() < LOT
            && let Some((at, tile, spikes)) = lots.next()
        {
            let (rows, first) = (&bundles[at].tiles[tile].rows, bundles[at].first_source);
            for spike in spikes {
                let row = rows.of(spike.neuron - first);
                scratch.hits.push(Hit { bundle: at as u32, tile: tile as u32, row, step: spike.step + lag });
            }
        }
        if scratch.hits.is_empty() {
            return events;
        }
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
    let tile_of = |hit: &Hit| &bundles[hit.bundle as usize].tiles[hit.tile as usize];
    let prefetch = |hit: &Hit| {
        if let Synapses::Stored(stored) = &tile_of(hit).synapses {
            stored.prefetch(&hit.row);
        }
    };
    hits.iter().take(PREFETCH_ROWS).for_each(prefetch);
    let mut posted = 0;
    for (at, hit) in hits.iter().enumerate() {
        hits.get(at + PREFETCH_ROWS).map(prefetch);
        let (bundle, tile) = (&bundles[hit.bundle as usize], tile_of(hit));
        let ends_batch = hits.get(at + 1).is_none_or(|next| {
            next.bundle != hit.bundle
                || (next.tile != hit.tile && matches!(tile.synapses, Synapses::Drawn(_)))
        });
        let mut rest = hit.row.clone();
        loop {
            tile.take(simd, hit.row.start, &mut rest, hit.step, wanted, events);
            if events.len > 0 && (ends_batch || !rest.is_empty()) {
                let mut sift = drop_through.is_some();
                if let Synapses::Drawn(recipe) = &tile.synapses {
                    recipe.draw(simd, &bundle.delays, wanted, events);
                    sift |= recipe.overhangs;
                }
                if sift {
                    events.keep(simd, inbox.size(), drop_through.unwrap_or(0));
                }
                posted += events.len as u64;
                inbox.post(simd, bundle.port, events);
                events.len = 0;
            }
            if rest.is_empty() {
                break;
            }
        }
    }
    posted
}
