//! Sorting synapses into stored rows.

use std::ops::Range;

use fearless_simd::Level;
use ranvier_model::Step;
use ranvier_simd::hints;
use ranvier_simd::{LANES, dispatch};
use ranvier_wiring::{RowIndex, TileSynapse};

use super::{DelayFormat, Format, InputSpec, RUN, RUN_LENGTH_BITS, StoredRows};

/// About this many bytes of rows are on their way from memory at any time. A core cannot wait for many more.
const PREFETCHED_BYTES: f64 = 2048.0;

/// Takes the synapses of a few sources at a time, and puts them in their places with one counting sort.
pub struct StoredBuilder {
    rows: StoredRows,
    /// If rows hold lines, the entries that it is given are numbers of these.
    pub lines: Vec<i64>,
    /// A row has a *cell* for each delay from the shortest on, if it is to be sorted into runs. Else it is one cell.
    shortest: Step,
    cells_in_row: u32,
    /// The sources at hand, and of each of their synapses its cell, its entry and, if a row lists those, its delay.
    sources: Range<u32>,
    cells: Vec<u32>,
    entries: Vec<u32>,
    delays: Vec<u16>,
    /// For each cell, how many synapses it has, and then at which word its next entry goes.
    places: Vec<u32>,
    /// The same for its next delay.
    delay_places: Vec<u32>,
    /// Of each row, in words.
    lengths: Vec<u32>,
}

impl StoredBuilder {
    /// For about the `expected` number of a projection's synapses, from so many `sources` at the `positions` before this.
    pub fn new(level: Level, spec: &InputSpec, positions: u32, sources: f64, expected: f64) -> Self {
        let mean_row = expected / sources;
        let format = Format::new(spec, mean_row);
        let row_bytes = format.row_bytes(spec, mean_row);
        let rows = StoredRows {
            level,
            format,
            index: RowIndex::new(positions, expected),
            words: hints::with_huge_pages((0.6 * row_bytes * sources) as usize + 4 * LANES),
            synapses: 0,
            prefetch_distance: ((PREFETCHED_BYTES / (row_bytes + 64.0)) as usize).max(1),
        };
        let (shortest, longest) = spec.whole.delays.clone().into_inner();
        Self {
            rows,
            lines: Vec::new(),
            shortest,
            cells_in_row: if format.delays == DelayFormat::Runs { longest - shortest + 1 } else { 1 },
            sources: 0..0,
            cells: Vec::new(),
            entries: Vec::new(),
            delays: Vec::new(),
            places: Vec::new(),
            delay_places: Vec::new(),
            lengths: Vec::new(),
        }
    }

    /// Moves on to some later `sources`.
    pub fn begin(&mut self, sources: Range<u32>) {
        self.write_rows();
        self.sources = sources;
    }

    /// Takes synapses of the sources at hand, in any order.
    pub fn add(&mut self, sources: &[u32], delays: &[Step], entries: &[u32]) {
        let (first, shortest, cells_in_row) = (self.sources.start, self.shortest, self.cells_in_row);
        let start = self.cells.len();
        self.cells.extend_from_slice(sources);
        let cells = &mut self.cells[start..];
        dispatch!(self.rows.level, _simd => for (cell, delay) in cells.iter_mut().zip(delays) {
            *cell = (*cell - first) * cells_in_row + (delay - shortest).min(cells_in_row - 1);
        });
        self.entries.extend_from_slice(entries);
        if self.rows.format.delays == DelayFormat::Each {
            self.delays.extend(delays.iter().map(|&delay| delay as u16));
        }
    }

    pub fn add_each(&mut self, synapses: impl Iterator<Item = TileSynapse>) {
        let (sources, delays, entries): (Vec<_>, Vec<_>, Vec<_>) =
            synapses.map(|it| (it.source, it.delay, it.entry)).collect();
        self.add(&sources, &delays, &entries);
    }

    pub fn finish(mut self) -> StoredRows {
        self.write_rows();
        assert!(u32::try_from(self.rows.words.len()).is_ok(), "a block's stored rows outgrew their index");
        self.rows.words.extend([0; 4 * LANES]);
        self.rows
    }

    fn write_rows(&mut self) {
        if self.cells.is_empty() {
            return;
        }
        self.places.clear();
        self.places.resize(self.sources.len() * self.cells_in_row as usize, 0);
        let counts = &mut self.places[..];
        self.cells.iter().for_each(|&cell| counts[cell as usize] += 1);

        let first_word = self.rows.words.len();
        self.lengths.clear();
        dispatch!(self.rows.level, _simd => match self.rows.format.delays {
            DelayFormat::Runs => self.lay_out_runs(),
            DelayFormat::Shared | DelayFormat::Each => self.lay_out_plain_rows(),
        });
        let (words, cells) = (&mut self.rows.words[first_word..], &self.cells[..]);
        match self.rows.format.entry_words {
            1 => scatter(cells, &self.entries, |entry| [entry as u16], &mut self.places, words),
            2 => scatter(cells, &self.entries, bytemuck::cast::<_, [u16; 2]>, &mut self.places, words),
            _ => scatter::<_, 4>(
                cells,
                &self.entries,
                |nth| bytemuck::cast(self.lines[nth as usize]),
                &mut self.places,
                words,
            ),
        }
        scatter(cells, &self.delays, |delay| [delay], &mut self.delay_places, words);

        self.rows.index.extend(self.sources.start, &self.lengths);
        self.rows.synapses += cells.len() as u64;
        self.cells.clear();
        self.entries.clear();
        self.delays.clear();
    }

    /// Makes room for the rows, finds their lengths, and turns the counts of their cells into places.
    #[inline(always)]
    fn lay_out_plain_rows(&mut self) {
        let Self { rows: StoredRows { format, words, .. }, places, delay_places, lengths, .. } = self;
        let entry_words = format.entry_words as u32;
        let synapse_words = entry_words + u32::from(format.delays == DelayFormat::Each);
        lengths.extend(places.iter().map(|count| count * synapse_words));
        delay_places.clear();
        delay_places.extend(places.iter().map(|count| count * entry_words));
        let mut next = 0;
        for ((place, delay_place), length) in places.iter_mut().zip(delay_places).zip(lengths) {
            (*place, *delay_place) = (next, next + *delay_place);
            next += *length;
        }
        words.resize(words.len() + next as usize, 0);
    }

    /// The same for rows in runs, whose headers it writes too.
    #[inline(always)]
    fn lay_out_runs(&mut self) {
        let Self { rows: StoredRows { format, words, .. }, places, lengths, .. } = self;
        let (entry_words, cells_in_row) = (format.entry_words as u32, self.cells_in_row as usize);
        for counts in places.chunks(cells_in_row) {
            let synapses: u32 = counts.iter().sum();
            lengths.push(if synapses > 0 { 2 + count_runs(counts) + synapses * entry_words } else { 0 });
        }
        let (first_word, mut next) = (words.len(), 0);
        words.resize(first_word + lengths.iter().sum::<u32>() as usize, 0);
        for (cells, _) in places.chunks_mut(cells_in_row).zip(lengths).filter(|(_, length)| **length > 0) {
            next += write_headers(cells, self.shortest, &mut words[first_word + next as usize..]);
            cells.iter_mut().for_each(|cell| next += entry_words * std::mem::replace(cell, next));
        }
    }
}

#[inline(always)]
fn count_runs(counts: &[u32]) -> u32 {
    counts.iter().map(|count| count.div_ceil(RUN as u32)).sum()
}

/// Begins a `row` that has so many synapses of each delay from the `shortest` on. Says how many words that took.
#[inline(always)]
fn write_headers(counts: &[u32], shortest: Step, row: &mut [u16]) -> u32 {
    const FULL: u32 = RUN as u32;
    let mut len = 2;
    for (delay, mut count) in (shortest..).zip(counts.iter().copied()) {
        let header = |run: u32| ((delay << RUN_LENGTH_BITS) | (run.wrapping_sub(1) % FULL)) as u16;
        while count > FULL {
            row[len] = header(FULL);
            (len, count) = (len + 1, count - FULL);
        }
        // For a delay without synapses this is overwritten later, which is quicker than a test.
        row[len] = header(count);
        len += usize::from(count > 0);
    }
    let runs = len as u32 - 2;
    row[..2].copy_from_slice(&[runs as u16, (runs >> 16) as u16]);
    len as u32
}

/// Writes each item at the next place of its cell.
#[inline(never)]
fn scatter<T: Copy, const WORDS: usize>(
    cells: &[u32],
    items: &[T],
    words_of: impl Fn(T) -> [u16; WORDS],
    places: &mut [u32],
    words: &mut [u16],
) {
    let mut take_place = |cell: u32| {
        places[cell as usize] += WORDS as u32;
        places[cell as usize] as usize - WORDS
    };
    let mut write = |place: usize, item: T| words[place..][..WORDS].copy_from_slice(&words_of(item));
    // The processor has learnt that a read here may depend on a write, so it waits for the addresses of all writes
    // before it. That is far shorter if several places are found before any is written to.
    let (eights, rest) = items.as_chunks::<8>();
    for (cells, items) in cells.as_chunks::<8>().0.iter().zip(eights) {
        let places = ranvier_simd::unrolled!(for at in [0, 1, 2, 3, 4, 5, 6, 7] take_place(cells[at]));
        places.into_iter().zip(items).for_each(|(place, &item)| write(place, item));
    }
    cells[8 * eights.len()..].iter().zip(rest).for_each(|(&cell, &item)| write(take_place(cell), item));
}
