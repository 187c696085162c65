//! Sorting synapses into stored rows.

use fearless_simd::Level;
use ranvier_model::{Network, Projection};

use super::{DelayFormat, Format, RUN_LENGTH_BITS, StoredRows};
use crate::hints;
use crate::simd::LANES;
use crate::wiring::{RowIndex, TileSynapse};

/// About this many bytes of rows are on their way from memory at any time. A core cannot wait for many more.
const PREFETCHED_BYTES: f64 = 2048.0;

pub struct StoredBuilder {
    rows: StoredRows,
    /// Room for the counting sorts.
    sorted: Vec<(u32, u16)>,
    ends: Vec<u32>,
    places: Vec<usize>,
}

impl StoredBuilder {
    /// For about the `expected` number of a projection's synapses.
    pub fn new(level: Level, network: &Network, projection: &Projection, expected: f64) -> Self {
        let sources = network.populations[projection.source].neurons.len() as u32;
        let mean_row = expected / f64::from(sources);
        let format = Format::new(network, projection, mean_row);
        let row_bytes = format.row_bytes(network, projection, mean_row);
        let rows = StoredRows {
            level,
            format,
            index: RowIndex::new(sources, expected),
            words: hints::roomy((0.6 * row_bytes * f64::from(sources)) as usize + 4 * LANES),
            synapses: 0,
            prefetch_distance: ((PREFETCHED_BYTES / (row_bytes + 64.0)) as usize).max(1),
        };
        Self { rows, sorted: Vec::new(), ends: Vec::new(), places: Vec::new() }
    }

    /// Takes all synapses of some sources, in any order. These come after the sources that it has.
    pub fn append(&mut self, synapses: &[TileSynapse]) {
        let sources = || synapses.iter().map(|synapse| synapse.source);
        let Some((first, last)) = sources().min().zip(sources().max()) else { return };
        self.ends.clear();
        self.ends.resize((last - first) as usize + 1, 0);
        sources().for_each(|source| self.ends[(source - first) as usize] += 1);
        let mut total = 0;
        self.ends.iter_mut().for_each(|count| total += std::mem::replace(count, total));
        self.sorted.resize(synapses.len(), (0, 0));
        for synapse in synapses {
            let end = &mut self.ends[(synapse.source - first) as usize];
            self.sorted[*end as usize] = (synapse.entry, synapse.delay as u16);
            *end += 1;
        }

        // Each source's end among the sorted synapses becomes the length of its row in words.
        let (StoredRows { format, words, index, .. }, mut start) = (&mut self.rows, 0);
        for end in &mut self.ends {
            let (row, before) =
                (&self.sorted[std::mem::replace(&mut start, *end as usize)..*end as usize], words.len());
            match format.delays {
                _ if row.is_empty() => {}
                DelayFormat::Runs => push_runs(row, format.entry_words, &mut self.places, words),
                DelayFormat::Shared => push_entries(row, format.entry_words, words),
                DelayFormat::Each => {
                    push_entries(row, format.entry_words, words);
                    words.extend(row.iter().map(|(_, delay)| delay));
                }
            }
            *end = (words.len() - before) as u32;
        }
        index.extend(first, &self.ends);
        self.rows.synapses += synapses.len() as u64;
    }

    pub fn finish(mut self) -> StoredRows {
        assert!(u32::try_from(self.rows.words.len()).is_ok(), "a block's stored rows outgrew their index");
        self.rows.words.extend([0; 2 * LANES]);
        self.rows
    }
}

fn push_entries(row: &[(u32, u16)], entry_words: usize, words: &mut Vec<u16>) {
    let start = words.len();
    words.resize(start + entry_words * row.len(), 0);
    (0..)
        .zip(row)
        .for_each(|(place, (entry, _))| write_entry(*entry, entry_words, place, &mut words[start..]));
}

fn push_runs(row: &[(u32, u16)], entry_words: usize, places: &mut Vec<usize>, words: &mut Vec<u16>) {
    let (shortest, longest) =
        row.iter().fold((u16::MAX, 0), |(least, most), &(_, delay)| (least.min(delay), most.max(delay)));
    places.clear();
    places.resize(usize::from(longest - shortest) + 1, 0);
    row.iter().for_each(|(_, delay)| places[usize::from(delay - shortest)] += 1);

    let runs = places.iter().map(|count| count.div_ceil(LANES)).sum::<usize>() as u32;
    words.extend([runs as u16, (runs >> 16) as u16]);
    let mut total = 0;
    for (delay, place) in (shortest..).zip(places.iter_mut()) {
        let count = std::mem::replace(place, total);
        total += count;
        let header = |before: usize| delay << RUN_LENGTH_BITS | (LANES.min(count - before) - 1) as u16;
        words.extend((0..count).step_by(LANES).map(header));
    }
    let start = words.len();
    words.resize(start + entry_words * row.len(), 0);
    for &(entry, delay) in row {
        let place = &mut places[usize::from(delay - shortest)];
        write_entry(entry, entry_words, *place, &mut words[start..]);
        *place += 1;
    }
}

#[inline(always)]
fn write_entry(entry: u32, entry_words: usize, place: usize, words: &mut [u16]) {
    match entry_words {
        1 => words[place] = entry as u16,
        _ => words[2 * place..][..2].copy_from_slice(&bytemuck::cast::<u32, [u16; 2]>(entry)),
    }
}
